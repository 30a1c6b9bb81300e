package index

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Grace is how long an entry may name a pack that is not registered. Whoever
// takes longer to register a pack must publish its chunks again.
const Grace = 10 * time.Second

// purgeRefs is about the most that one round of a purge holds in memory.
const purgeRefs = 1 << 20

// recent is the refs that were added and have not been checked against the directory.
// A pack is published before it is registered, and its gateway may die in between.
type recent struct {
	wake pace.Bell

	mu           sync.Mutex
	newer, older refset.Set
}

func (r *recent) note(refs refset.Set, added bool) {
	if len(refs) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.older.Subtract(refs); !added {
		r.newer.Subtract(refs)
		return
	}
	if r.newer == nil {
		r.newer = refset.Set{}
	}
	r.newer.Merge(refs)
	r.wake.Ring()
}

// age makes the newer refs the older, and returns those that were the older.
func (r *recent) age() refset.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := r.older
	if r.older, r.newer = r.newer, nil; len(r.older) > 0 {
		r.wake.Ring()
	}
	return due
}

// spare takes the recent refs out of refs.
func (r *recent) spare(refs refset.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	refs.Subtract(r.newer)
	refs.Subtract(r.older)
}

// checkRecent looks at each added ref once, when its grace is over.
func (s *Service) checkRecent(ctx context.Context) {
	for s.recent.wake.Wait(ctx) {
		due := s.recent.age()
		if gone, err := s.gone(ctx, due, true); err != nil {
			s.recent.note(due, true)
		} else if len(gone) > 0 {
			s.gaps.open(noGap)
		}
		pace.Sleep(ctx, Grace)
	}
}

// purge drops the refs that this site does not store, and the partitions that this node does not own.
func (s *Service) purge(ctx context.Context) error {
	var whole bool
	if s.log.View(func(r rsm.Reader) { whole = packdir.SiteWhole(r) }); !whole {
		return vault.Errorf(vault.Busy, "packs are still being copied from the other site")
	}
	if err := s.flush(); err != nil {
		return err
	}
	for keys := everything; keys.from != nil; {
		var (
			rows, next []byte
			refs       = refset.Set{}
		)
		err := s.store.scan([]span{keys}, func(id, stored []byte) bool {
			if len(rows) >= purgeRefs*pairBytes {
				next = slices.Clone(id)
				return false
			}
			for ref := range slices.Chunk(stored, vault.RefSize) {
				rows = append(append(rows, id...), ref...)
				refs.Add(refAt(ref))
			}
			return true
		})
		if err != nil {
			return err
		}
		gone, err := s.gone(ctx, refs, false)
		if err = cmp.Or(s.remove(rows, gone), err); err != nil {
			return err
		}
		keys.from = next
	}
	return nil
}

// remove also finds the entries with several copies, of which a restarted node knows nothing.
func (s *Service) remove(rows []byte, gone refset.Set) error {
	var last vault.ChunkID
	for part := range slices.Chunk(rows, maxRows*pairBytes) {
		_, err := s.store.update(func(t txn) error {
			l := s.current.Load()
			for row := range slices.Chunk(part, pairBytes) {
				id, ref := (*vault.ChunkID)(row), refAt(row[idBytes:])
				stale, second := !l.owned[partitionOf(row)] || gone.Has(ref), *id == last
				if last = *id; !stale && !second {
					continue
				}
				old, err := t.get(id)
				if err != nil {
					return err
				}
				if stale {
					t.set(id, old, old.without(ref))
				} else {
					s.store.noteCopies(id, old)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
