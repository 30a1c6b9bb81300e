package index

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A pack is published before it is registered, and its gateway may die in between. So each added ref is checked against
// the directory once. Memory tells whether any is gone, and the journal then has their names.

// Grace is how long an entry may name a pack that is not registered. Whoever
// takes longer to register a pack must publish its chunks again.
const Grace = 10 * time.Second

// recent is the refs that were added and whose grace is not over.
type recent struct {
	wake pace.Bell

	mu           sync.Mutex
	newer, older refset.Set
	// The numbers in the journal at which each began.
	newerFrom, olderFrom uint64
}

// note is called under the writer's lock, so that the sets and the journal's numbers agree.
func (r *recent) note(refs refset.Set, added bool) {
	if len(refs) == 0 {
		return
	}
	r.wake.Ring()
	if !added {
		r.forget(refs)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.older.Subtract(refs); r.newer == nil {
		r.newer = refset.Set{}
	}
	r.newer.Merge(refs)
}

func (r *recent) forget(dropped refset.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.older.Subtract(dropped)
	r.newer.Subtract(dropped)
}

// spare takes the recent refs out of refs.
func (r *recent) spare(refs refset.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	refs.Subtract(r.newer)
	refs.Subtract(r.older)
}

// ageRecent makes the newer refs the older. It returns those that were the older, and their numbers in the journal.
func (s *Service) ageRecent() (due refset.Set, from, to uint64) {
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	r := &s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	due, from, to = r.older, r.olderFrom, r.newerFrom
	r.older, r.newer, r.olderFrom, r.newerFrom = r.newer, nil, to, s.store.journal.extent().end
	if r.newerFrom != r.olderFrom {
		r.wake.Ring()
	}
	return due, from, to
}

// checkRecent looks at each added ref once, when its grace is over.
func (s *Service) checkRecent(ctx context.Context) {
	if s.store.marks().checked < s.store.journal.extent().end && pace.Sleep(ctx, Grace) { // the last run left some
		s.recent.wake.Ring()
	}
	for s.recent.wake.Wait(ctx) {
		due, from, to := s.ageRecent()
		if gone, err := s.gone(ctx, due, true); err == nil && len(gone) == 0 && s.store.marks().checked == from {
			s.store.markChecked(to)
		} else if err := s.purgeAdded(ctx, to); err != nil {
			s.logger.Debug("cannot check the index's new entries yet", "error", err)
			s.recent.wake.Ring()
		}
		pace.Sleep(ctx, Grace)
	}
}

// purgeAdded checks what the journal has from the last change that was checked up to another.
func (s *Service) purgeAdded(ctx context.Context, end uint64) error {
	if err := s.mayPurge(); err != nil {
		return err
	}
	s.store.writeJournal()
	for from := s.store.marks().checked; from < end; {
		to := min(from+stepEntries, end)
		changes, err := s.store.journal.read(from, to)
		if errors.Is(err, errNotKept) {
			s.oweRound()
			s.store.markChecked(end)
			return nil
		}
		var (
			added    []byte
			nameless []vault.Ref
		)
		for raw := range slices.Chunk(changes, changeBytes) {
			c := change(raw)
			if !c.dropped() {
				added = append(added, c.pair()...)
			}
			if !c.named() {
				nameless = append(nameless, refIn(c))
			}
		}
		gone, err := s.purge(ctx, added)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(nameless, gone.Has) {
			s.oweRound()
		}
		s.store.markChecked(to)
		from = to
	}
	return nil
}
