package shard

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/pack"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/retry"
	"github.com/lockvault/lockvault/internal/vault"
)

const (
	// A routine rewrite takes a segment once one part in deadPart of it is dead.
	deadPart = 3
	// rewriters is how many segments a thorough rewrite works on at once.
	rewriters = 4
	// groupBytes is how much a rewrite copies at a time: little enough to stay in the processor's cache.
	groupBytes = 256 << 10
	// A routine rewrite rests after each segment for as long as it took, up to longestRest.
	longestRest = 50 * time.Millisecond
)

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
// those that it names. Unless it is thorough, it goes slowly and only where enough is dead. It
// reports whether no dead bytes are left.
func (s *Store) Rewrite(ctx context.Context, keep map[Key]refset.Slots, thorough bool) (clean bool, err error) {
	if thorough {
		s.hurried.Add(1)
	}
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(1)
	if thorough {
		s.hurried.Add(-1)
		// Each rewriter holds a second copy of its segment for a moment.
		space := s.Space()
		all.SetLimit(int(min(max((space.Free+space.Headroom)/(2*segmentBytes), 1), rewriters)))
	}
	plans, clean := s.plan(keep, thorough)
	for _, p := range plans {
		if ctx.Err() != nil || !thorough && s.hurried.Load() > 0 {
			clean = false
			break
		}
		all.Go(func() error {
			start := time.Now()
			err := s.rewriteSegment(p, keep)
			if !thorough && s.hurried.Load() == 0 {
				retry.Sleep(ctx, min(time.Millisecond+time.Since(start), longestRest))
			}
			return err
		})
	}
	if err = all.Wait(); err == nil && len(plans) > 0 {
		err = s.syncDir(s.Dir)
	}
	if err == nil && thorough && !clean {
		err = vault.Errorf(vault.Unavailable, "compaction was interrupted")
	}
	return clean && err == nil, err
}

// plan is a segment to rewrite and the shards in it.
type plan struct {
	segment *segment
	staying int64 // an estimate
	shards  []put
}

// plan chooses the segments, those that free the most for the least first.
func (s *Store) plan(keep map[Key]refset.Slots, thorough bool) (plans []*plan, everyOne bool) {
	staying, edited, chosen := map[*segment]int64{}, map[*segment]bool{}, map[*segment]bool{}
	s.mu.RLock()
	for key, p := range s.shards {
		size := int64(p.length)
		if slots, ok := keep[key]; ok && slots.Len() < int(p.slots) {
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

// copyOut yields, in groups, what stays of the plan's shards. A group is valid until the next.
func (s *Store) copyOut(p *plan, keep map[Key]refset.Slots, yield func([]put) error) error {
	slices.SortFunc(p.shards, func(a, b put) int { return cmp.Compare(a.from.offset, b.from.offset) })
	reader := s.NewReader()
	defer reader.Close()
	reader.into = pack.NewBuffer()
	defer reader.into.Release()
	var group []put
	size := 0
	for _, one := range p.shards {
		want, edited := keep[one.key]
		if !edited {
			want = everySlot
		}
		raw, sound, err := reader.readAt(one.key, *one.from, want, false)
		if err != nil {
			return err
		}
		if !sound {
			s.markDamaged(one.key, *one.from)
		}
		// What is sound of a damaged shard moves too, since a repair may need it.
		if table, err := pack.ParseTable(raw); err == nil {
			one.raw, one.slots = raw, uint16(table.Slots.Len())
			group, size = append(group, one), size+len(raw)
		}
		if size >= groupBytes {
			if err := yield(group); err != nil {
				return err
			}
			group, size = group[:0], 0
			reader.into.Reset()
		}
	}
	return yield(group)
}

func (s *Store) rewriteSegment(p *plan, keep map[Key]refset.Slots) error {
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
