package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// A routine rewrite takes a segment once one part in deadPart of it is dead.
	deadPart = 3
	// rewriters is how many segments a thorough rewrite works on at once.
	rewriters = 4
	// groupBytes is how much a rewrite copies at a time: little enough to stay in the processor's cache.
	groupBytes = 256 << 10
)

// Cuts names the shards of which only some slots stay.
type Cuts map[Key]Cut

// Cut is what stays of one copy of a shard. A copy that was put since it was listed stays whole.
type Cut struct {
	Of    Held
	Slots refset.Slots
}

func (c Cuts) at(key Key, p place) (refset.Slots, bool) {
	if cut, ok := c[key]; ok && cut.Of.Begun == p.begun && cut.Of.stored == p.stored {
		return cut.Slots, true
	}
	return nil, false
}

// Remove forgets shards that were not put again since they were listed. Rewrite takes their bytes away.
func (s *Store) Remove(held []Held) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range held {
		if p, ok := s.shards[h.Key]; ok && p.begun == h.Begun {
			p.segment.garbage = true
			delete(s.shards, h.Key)
			delete(s.damaged, h.Key)
		}
	}
}

// Rewrite takes off the disk the bytes of removed shards, and of the slots that keep leaves out of
// those that it names. Unless it is thorough, it goes only where enough is dead. It
// reports whether no dead bytes are left.
func (s *Store) Rewrite(ctx context.Context, keep Cuts, thorough bool) (clean bool, err error) {
	if thorough {
		s.hurried.Add(1)
	}
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	workers := int64(1)
	if thorough {
		s.hurried.Add(-1)
		// Each rewriter holds a second copy of its segment for a moment.
		space := s.Space()
		workers = min(max((space.Free+space.Headroom)/(2*segmentBytes), 1), rewriters)
	}
	plans, clean := s.plan(keep, thorough)
	all, ctx := errgroup.WithContext(ctx)
	var next, done atomic.Int64
	for range workers {
		all.Go(func() error {
			for i := next.Add(1); i <= int64(len(plans)); i = next.Add(1) {
				// Under load, all the rewriters together copy no more than one would.
				share := 1 + float64((workers-1)*min(plans[i-1].staying, segmentBytes))/segmentBytes
				if !s.awaitLull(ctx, thorough, share) {
					break
				}
				if err := s.rewriteSegment(plans[i-1], keep); err != nil {
					return err
				}
				done.Add(1)
			}
			return nil
		})
	}
	if err = all.Wait(); err == nil && len(plans) > 0 {
		err = folder.Sync(s.FS, s.Dir)
	}
	if clean = clean && done.Load() == int64(len(plans)); err == nil && thorough && !clean {
		err = vault.Errorf(vault.Unavailable, "compaction was interrupted")
	}
	return clean && err == nil, err
}

// awaitLull lets restores and backups go first, and reports whether the rewrite should go on.
// A routine rewrite gives way to a thorough one.
func (s *Store) awaitLull(ctx context.Context, thorough bool, weight float64) bool {
	wanted := func() bool { return ctx.Err() == nil && (thorough || s.hurried.Load() == 0) }
	if s.Clients != nil {
		s.Clients.AwaitLull(ctx, weight, func() bool { return wanted() && s.Space().Free > 0 })
	}
	return wanted()
}

// plan is a segment to rewrite and the shards in it.
type plan struct {
	segment *segment
	staying int64 // an estimate
	shards  []put
}

// plan chooses the segments, those that free the most for the least first.
func (s *Store) plan(keep Cuts, thorough bool) (plans []*plan, everyOne bool) {
	staying, edited, chosen := map[*segment]int64{}, map[*segment]bool{}, map[*segment]bool{}
	s.mu.RLock()
	for key, p := range s.shards {
		size := int64(p.length)
		if slots, ok := keep.at(key, p); ok && slots.Len() < int(p.slots) {
			size, edited[p.segment] = size*int64(slots.Len())/int64(p.slots), true
		}
		staying[p.segment] += size + 2*headerBytes
	}
	everyOne = true
	for _, seg := range s.segments {
		switch {
		case !seg.garbage && !edited[seg]:
		case thorough || (seg.size-staying[seg])*deadPart >= seg.size:
			chosen[seg] = true
		default:
			everyOne = false
		}
	}
	s.mu.RUnlock()
	if len(chosen) == 0 {
		return nil, everyOne
	}
	s.retire(chosen)
	bySegment := map[*segment]*plan{}
	for seg := range chosen {
		bySegment[seg] = &plan{segment: seg, staying: staying[seg]}
		plans = append(plans, bySegment[seg])
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for key, p := range s.shards {
		if into := bySegment[p.segment]; into != nil {
			from := p
			into.shards = append(into.shards, put{key: key, begun: p.begun, from: &from})
		}
	}
	slices.SortFunc(plans, func(a, b *plan) int { return cmp.Compare(a.staying, b.staying) })
	return plans, everyOne
}

// copyOut writes, in groups, what stays of the plan's shards. A group is valid until the next.
func (s *Store) copyOut(p *plan, keep Cuts, write func([]put) error) error {
	file, err := s.FS.Open(s.path(p.segment.number))
	if errors.Is(err, fs.ErrNotExist) {
		for _, one := range p.shards {
			s.markDamaged(one.key, *one.from)
		}
		return nil
	} else if err != nil {
		return err
	}
	defer closeQuietly(file)
	buffer := pack.NewBuffer()
	defer buffer.Release()
	slices.SortFunc(p.shards, func(a, b put) int { return cmp.Compare(a.from.offset, b.from.offset) })
	for rest := p.shards; len(rest) > 0; buffer.Reset() {
		start, count := rest[0].from.offset, 1
		for count < len(rest) && rest[count].from.offset+rest[count].from.length-start <= groupBytes {
			count++
		}
		span := buffer.Take(int(rest[count-1].from.offset + rest[count-1].from.length - start))
		n, _ := file.ReadAt(span, int64(start)) // what cannot be read fails its checks
		clear(span[n:])
		group := make([]put, 0, count)
		for _, one := range rest[:count] {
			one.raw, one.slots = span[one.from.offset-start:][:one.from.length], one.from.slots
			if want, edited := keep.at(one.key, *one.from); !edited && n == len(span) || s.narrow(&one, want, buffer) {
				group = append(group, one)
			}
		}
		if err := write(group); err != nil {
			return err
		}
		rest = rest[count:]
	}
	return nil
}

// narrow cuts a shard down to the wanted slots, nil meaning all, and reports whether anything is
// left. What is sound of a damaged shard stays, since a repair may need it.
func (s *Store) narrow(one *put, want refset.Slots, buffer *pack.Buffer) bool {
	if want == nil {
		want = everySlot
	}
	raw, rotten, _ := pack.Select(buffer, io.NewSectionReader(bytes.NewReader(one.raw), 0, int64(len(one.raw))), want, false)
	table, err := pack.ParseTable(raw)
	if rotten || err != nil {
		s.markDamaged(one.key, *one.from)
	}
	if err == nil {
		one.raw, one.slots = raw, uint16(table.Slots.Len())
	}
	return err == nil
}

func (s *Store) rewriteSegment(p *plan, keep Cuts) error {
	if len(p.shards) > 0 {
		if err := s.moved.commit(func(w *writer) error { return s.copyOut(p, keep, w.write) }); err != nil {
			return err
		}
	}
	if err := s.FS.Remove(s.path(p.segment.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return diskError(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range p.shards {
		if s.shards[one.key].segment == p.segment {
			delete(s.shards, one.key)
			delete(s.damaged, one.key)
		}
	}
	delete(s.segments, p.segment.number)
	s.used -= p.segment.size
	return nil
}
