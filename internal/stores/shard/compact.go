package shard

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Effort says how far a compaction goes.
type Effort uint8

// The efforts. Each does what those before it do.
const (
	// Routine rewrites the segments that are a third dead, which writes two bytes at most for each that it frees.
	Routine Effort = iota
	// Deadline wipes, in the other segments, the dead bytes that are due.
	Deadline
	// Thorough takes all dead bytes as due, and rewrites the segments that are a sixteenth dead, or quicker to copy than to wipe.
	Thorough
	// Squeeze rewrites every segment that has any space to give back.
	Squeeze
)

// pays reports whether a segment is dead enough to be rewritten.
func (e Effort) pays(p *plan) bool {
	size := p.segment.size
	dead := size - p.staying
	return e == Squeeze || dead*3 >= size || e == Thorough && dead*16 >= size
}

// rewriters is how many segments a compaction that someone waits for works on at once.
const rewriters = 4

// Nodes that share a disk may have taken its room only for a moment. So a rewrite is tried so often, after up to such a pause.
const (
	roomTries = 4
	roomPause = 500 * time.Millisecond
)

// Cuts names the shards of which only some slots stay.
type Cuts map[Key]Cut

// Cut is what stays of one copy of a shard. A copy that was put since it was listed stays whole.
type Cut struct {
	Of    Held
	Slots refset.Slots
	// Due says that the other slots may not wait until a rewrite pays. Removed shards never may.
	Due bool
}

func (c Cuts) at(key Key, p place) (Cut, bool) {
	if cut, ok := c[key]; ok && cut.Of.Begun == p.begun && cut.Of.at.stored == p.stored {
		return cut, true
	}
	return Cut{}, false
}

// Judge says what is dead among a part of the store's shards, which come in the order of their packs.
// It may call Remove for those that are dead as a whole.
type Judge interface{ Judge([]Held) Cuts }

// Judge implements Judge, for cuts that are known beforehand.
func (c Cuts) Judge([]Held) Cuts { return c }

// Remove forgets shards that were not put again since they were listed. Compact takes their bytes away.
func (s *Store) Remove(held []Held) {
	if len(held) == 0 {
		return
	}
	_ = s.update(func(t *txn) { // it has told Stop, and Compact fails too
		for _, h := range held {
			if p, ok := t.shard(h.Key); ok && p.begun == h.Begun && p.stored == h.at.stored {
				t.disown(h.Key, p)
			}
		}
	})
}

// Compacted returns how many bytes compactions have written.
func (s *Store) Compacted() uint64 { return s.compacted.Load() }

// Compact takes off the disk the bytes of removed shards, and of the slots that judge, if any, cuts
// away, as far as the effort goes. It reports whether no dead bytes that are due are left.
func (s *Store) Compact(ctx context.Context, judge Judge, effort Effort) (clean bool, err error) {
	if err := s.AwaitLoaded(ctx); err != nil {
		return false, err
	}
	awaited := effort >= Thorough
	if awaited {
		s.hurried.Add(1)
	}
	s.rewriting.Lock()
	defer s.rewriting.Unlock()
	if awaited {
		s.hurried.Add(-1)
	}
	if err := s.loadUnlisted(); err != nil {
		return false, err
	}
	clean = true
	for from := uint64(0); from != endOfSegments; {
		held, to, failed := s.part(from, endOfSegments)
		if failed != nil {
			return false, failed
		}
		var keep Cuts
		if slices.SortFunc(held, func(a, b Held) int { return a.Pack.Compare(b.Pack) }); judge != nil {
			keep = judge.Judge(held)
		}
		partClean, failed := s.compactPart(ctx, from, to, keep, effort)
		if errors.Is(failed, errInterrupted) && !awaited {
			return false, err
		}
		// A part that fails for want of space leaves others that may free some.
		if from, clean, err = to, clean && partClean, cmp.Or(err, failed); from != endOfSegments && !s.wanted(ctx, awaited) {
			if awaited {
				err = cmp.Or(err, errInterrupted)
			}
			return false, err
		}
	}
	return clean, err
}

// compactPart works on the segments from one number and before another.
func (s *Store) compactPart(ctx context.Context, from, to uint64, keep Cuts, effort Effort) (clean bool, err error) {
	awaited := effort >= Thorough
	for key, cut := range keep {
		cut.Due = cut.Due || awaited
		keep[key] = cut
	}
	rewrites, wipes, clean, err := s.plan(from, to, keep, effort)
	if err != nil {
		return false, err
	}
	var both errgroup.Group
	var unwiped, scattered, unfit []*plan
	declines := func(w wipe) bool {
		if !awaited || !w.tooScattered() {
			return false
		}
		scattered = append(scattered, w.plan)
		return true
	}
	both.Go(func() (err error) { unwiped, err = s.wipeAll(ctx, wipes, keep, awaited, declines); return err })
	both.Go(func() (err error) { unfit, err = s.rewriteAsFits(ctx, rewrites, keep, awaited); return err })
	if err = both.Wait(); err == nil || errors.Is(err, errStays) {
		more, failed := s.rewriteAsFits(ctx, scattered, keep, awaited)
		unfit, err = append(unfit, more...), cmp.Or(failed, err)
	}
	if err == nil || errors.Is(err, errStays) {
		// What is due does not wait for room, since a wipe needs none.
		unfit = slices.DeleteFunc(unfit, func(p *plan) bool { return !p.due })
		rest, failed := s.wipeAll(ctx, unfit, keep, awaited, func(wipe) bool { return false })
		if failed == nil {
			if unfit, failed = s.rewriteAsFits(ctx, append(unwiped, rest...), keep, awaited); failed == nil && len(unfit) > 0 {
				failed = errNoRoom
			}
		}
		err = cmp.Or(failed, err)
	}
	if s.spoilt.Load() {
		return false, s.tableError(errSpoilt)
	}
	return clean && err == nil, err
}

var errInterrupted = vault.Errorf(vault.Unavailable, "compaction was interrupted")

// wipeAll returns the plans whose segments must be rewritten instead. It leaves to the caller those that it declines.
func (s *Store) wipeAll(
	ctx context.Context, plans []*plan, keep Cuts, awaited bool, declines func(wipe) bool,
) (rest []*plan, _ error) {
	for some := range slices.Chunk(plans, segmentsPerJournal) {
		if !s.giveWay(ctx, awaited, 1+float64(len(some))/rewriters) {
			return nil, errInterrupted
		}
		wipes, unprepared := s.prepareWipes(some, keep)
		rest = slices.Concat(rest, unprepared, s.wipeSegments(slices.DeleteFunc(wipes, declines)))
	}
	return rest, nil
}

// rewriteAsFits returns the plans for whose copies it has found no room, though each rewrite makes some.
func (s *Store) rewriteAsFits(ctx context.Context, plans []*plan, keep Cuts, awaited bool) (unfit []*plan, err error) {
	for inVain := 0; len(plans) > 0; plans = unfit {
		var failed error
		if unfit, failed = s.rewriteAll(ctx, plans, keep, awaited); failed != nil && !errors.Is(failed, errStays) {
			return nil, failed
		}
		if err = cmp.Or(err, failed); len(unfit) < len(plans) {
			continue
		}
		if inVain++; inVain == roomTries {
			s.Logger.Warn("the disk has no room to rewrite some files, so their dead space stays", "files", len(unfit))
			break
		}
		pace.Sleep(ctx, rand.N(roomPause))
	}
	return unfit, err
}

func (s *Store) rewriteAll(ctx context.Context, plans []*plan, keep Cuts, awaited bool) (unfit []*plan, _ error) {
	workers := int64(1)
	if awaited {
		// Each rewriter holds a second copy of its segment for a moment.
		space := s.Space()
		workers = min(max((space.Free+space.Headroom)/(2*segmentBytes), 1), rewriters)
	}
	all, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	stayed, full := make([]error, len(plans)), make([]bool, len(plans))
	for range workers {
		all.Go(func() error {
			for i := next.Add(1); i <= int64(len(plans)); i = next.Add(1) {
				// Under load, all the rewriters together copy no more than one would.
				share := 1 + float64((workers-1)*min(plans[i-1].staying, segmentBytes))/segmentBytes
				if !s.giveWay(ctx, awaited, share) {
					return errInterrupted
				}
				if err := s.rewriteSegment(plans[i-1], keep); errors.Is(err, errStays) {
					stayed[i-1] = err
				} else if vault.KindOf(err) == vault.Full {
					full[i-1] = true
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := all.Wait()
	for i, p := range plans {
		if full[i] {
			unfit = append(unfit, p)
		}
	}
	return unfit, cmp.Or(folder.Sync(s.FS, s.Dir), err, cmp.Or(stayed...))
}

// giveWay lets restores and backups go first, and reports whether the compaction should go on.
func (s *Store) giveWay(ctx context.Context, awaited bool, weight float64) bool {
	if s.Clients != nil {
		s.Clients.AwaitIdle(ctx, weight, func() bool { return s.wanted(ctx, awaited) && s.Space().Free > 0 })
	}
	return s.wanted(ctx, awaited)
}

// wanted is false for a compaction that nobody waits for, if there is one that somebody does.
func (s *Store) wanted(ctx context.Context, awaited bool) bool {
	return ctx.Err() == nil && s.life.Err() == nil && (awaited || s.hurried.Load() == 0)
}

// plan is a segment to rewrite or wipe, and the shards in it.
type plan struct {
	segment segment
	staying int64 // an estimate
	shards  []put

	cut int64 // the slots that its shards lose
	due bool  // any of them

	unread bool // a rewrite has left something behind
}

// plan chooses the segments, those that free the most for the least first, and reports whether they hold all that is due.
func (s *Store) plan(from, to uint64, keep Cuts, effort Effort) (rewrites, wipes []*plan, allDue bool, err error) {
	plans := map[uint64]*plan{}
	if err := s.view(func(t *txn) {
		for seg := range t.segmentsIn(from, to) {
			plans[seg.number] = &plan{segment: seg, due: seg.garbage > 0}
		}
		for key, p := range t.shardsIn(from, to) {
			into, staying := plans[p.segment], int(p.live)
			if cut, ok := keep.at(key, p); ok && cut.Slots.Len() < staying {
				staying, into.cut, into.due = cut.Slots.Len(), into.cut+int64(staying-cut.Slots.Len()), into.due || cut.Due
			}
			into.staying += int64(p.length)*int64(staying)/int64(max(p.slots, 1)) + 2*headerBytes
		}
	}); err != nil {
		return nil, nil, false, err
	}
	chosen, allDue := map[uint64]bool{}, true
	for number, p := range plans {
		switch {
		case p.cut == 0 && p.segment.garbage == 0 && !p.segment.wiped:
		case effort.pays(p), p.segment.torn && effort >= Deadline:
			rewrites, chosen[number] = append(rewrites, p), true
		case p.due && effort >= Deadline:
			wipes, chosen[number] = append(wipes, p), true
		case p.due:
			allDue = false
		}
	}
	if len(chosen) == 0 {
		return nil, nil, allDue, nil
	}
	s.retire(chosen)
	slices.SortFunc(rewrites, func(a, b *plan) int { return cmp.Compare(a.staying, b.staying) })
	err = s.view(func(t *txn) {
		for key, p := range t.shardsIn(from, to) {
			if chosen[p.segment] {
				plans[p.segment].shards = append(plans[p.segment].shards, put{key: key, begun: p.begun, from: &p})
			}
		}
	})
	return rewrites, wipes, allDue, err
}
