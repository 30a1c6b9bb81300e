package index

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// An owner must read an entry to drop from it, and a cleanup's drops come in many parts. So it takes the parts at once, and
// reads their entries in order when no more come. Neighbours then share a block. Meanwhile lookups leave the refs out.
// See journal/index-drops.md.

const (
	// A request with fewer than leastGathered drops does not join the others.
	leastGathered = 128
	// Drops are applied once none has come for gatherTime, the first has waited longestGathering, or there are mostGathered.
	gatherTime       = 3 * time.Second
	longestGathering = 30 * time.Second
	mostGathered     = 512 << 10
	// A request waits while the owner holds mostHeld.
	mostHeld = 2 * mostGathered
	// The report of a store of up to reportedEntries waits for them, so that its count is true after a cleanup.
	// In a larger one, whoever polled the status would have them applied in many small batches.
	reportedEntries = 256 << 10
	// dropsPerTurn entries are read under the writer's lock at a time, so that other changes pass between them.
	dropsPerTurn = 1024
	// With a drop for every denseEntries or fewer, it is cheaper to step over the others than to seek.
	denseEntries = 10
)

// drops are those that this node has taken, and has yet to apply.
type drops struct {
	wake     pace.Bell
	progress pace.Broadcast
	applying pace.Lock

	mu          sync.Mutex
	rows        []byte
	held        int        // those rows, and the ones that are being applied
	refs, going refset.Set // of each
}

// drop is apply for rows of opDrop.
func (s *Service) drop(ctx context.Context, rows []byte) (answers, error) {
	defer s.noteDropping(gap{})()
	count := len(rows) / pairBytes
	if count < leastGathered {
		return s.apply(opDrop, rows), nil
	}
	for next := s.drops.progress.Next(); !s.drops.add(rows); next = s.drops.progress.Next() {
		if !pace.Await(ctx, next, ownerTimeout) {
			return nil, vault.Errorf(vault.Unknown, "drop entries of the index: %w", context.Cause(ctx))
		}
	}
	if s.life.Err() != nil { // Close may have applied its last
		return nil, errClosed
	}
	return s.acknowledge(opDrop, rows), nil
}

// add reports whether there was room.
func (d *drops) add(rows []byte) bool {
	refs := refsIn(rows)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.held >= mostHeld {
		return false
	}
	if d.refs == nil {
		d.refs = refset.Set{}
	}
	d.refs.Merge(refs)
	if len(d.rows)+len(rows) > cap(d.rows) {
		d.rows = slices.Grow(d.rows, min(7*len(d.rows), mostGathered*pairBytes)+len(rows))
	}
	d.rows, d.held = append(d.rows, rows...), d.held+len(rows)/pairBytes
	d.wake.Ring()
	return true
}

func (d *drops) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.held
}

// leaveOut returns an entry as it will be.
func (d *drops) leaveOut(e entry) entry {
	if e.winner.IsZero() {
		return e
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for !e.winner.IsZero() && (d.refs.Has(e.winner) || d.going.Has(e.winner)) {
		e = e.without(e.winner)
	}
	return e
}

// holdsAny reports whether one of some rows has a ref that is yet to be dropped.
func (d *drops) holdsAny(o op, rows []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.held == 0 {
		return false
	}
	for _, row := range o.each(rows) {
		if ref := refIn(row); d.refs.Has(ref) || d.going.Has(ref) {
			return true
		}
	}
	return false
}

func (s *Service) keepDropping(ctx context.Context) {
	for s.drops.wake.Wait(ctx) {
		for began := time.Now(); s.drops.count() < mostGathered && time.Since(began) < longestGathering; {
			select {
			case <-s.drops.wake:
				continue
			case <-ctx.Done():
			case <-time.After(gatherTime):
			}
			break
		}
		s.applyDrops()
	}
}

// applyDrops returns once all that were taken before the call are applied. Any that cannot be are missed.
func (s *Service) applyDrops() {
	d := &s.drops
	d.applying.Lock()
	defer d.applying.Unlock()
	d.mu.Lock()
	rows := d.rows
	d.rows, d.refs, d.going = nil, nil, d.refs
	d.mu.Unlock()
	s.recent.forget(d.going)

	dense := s.store.entries.Load() <= int64(denseEntries*len(rows)/pairBytes)
	some := make([]byte, 0, min(len(rows), dropsPerTurn*pairBytes))
	applySome := func() {
		if s.makeRoom() != nil || !s.applyAs(opDrop, some, manner{dense: dense}).allReached() {
			s.loseDrops(s.dropsFromNow())
		}
		d.mu.Lock()
		d.held, some = d.held-len(some)/pairBytes, some[:0]
		d.mu.Unlock()
		d.progress.Raise()
	}
	for _, row := range opDrop.inKeyOrder(rows) {
		if some = append(some, row...); len(some) == cap(some) {
			applySome()
		}
	}
	if len(some) > 0 {
		applySome()
	}
	if len(rows) > 0 {
		s.recent.wake.Ring() // so that the mark of what is checked passes them
	}
	d.mu.Lock()
	d.going = nil
	d.mu.Unlock()
}

// inKeyOrder is each, in the order of the chunks' first five bytes. The rows of one chunk keep theirs.
func (o op) inKeyOrder(rows []byte) iter.Seq2[int, []byte] {
	const numberBits = 24
	size := o.rowBytes()
	order := make([]uint64, len(rows)/size)
	for i := range order {
		order[i] = placeOf(rows[i*size:])>>8<<numberBits | uint64(i)
	}
	slices.Sort(order)
	return func(yield func(int, []byte) bool) {
		for _, packed := range order {
			if i := int(packed & (1<<numberBits - 1)); !yield(i, rows[i*size:][:size]) {
				return
			}
		}
	}
}
