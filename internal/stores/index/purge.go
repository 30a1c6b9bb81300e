package index

import (
	"cmp"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func refIn(pair []byte) vault.Ref { return refAt(pair[idBytes:]) }

func refsIn(pairs []byte) refset.Set {
	refs := refset.Set{}
	for pair := range slices.Chunk(pairs, pairBytes) {
		refs.Add(refIn(pair))
	}
	return refs
}

func pairsWhere(pairs []byte, wanted func(pair []byte) bool) (some []byte) {
	for pair := range slices.Chunk(pairs, pairBytes) {
		if wanted(pair) {
			some = append(some, pair...)
		}
	}
	return some
}

// having returns those of some pairs that the store has, or else those that it lacks.
func (s *store) having(pairs []byte, has bool) (some []byte, err error) {
	err = s.view(func(t txn) error {
		t.cursor = t.version.Cursor()
		defer t.cursor.Close()
		for _, pair := range opDrop.inKeyOrder(pairs) {
			e, err := t.get((*vault.ChunkID)(pair))
			if err != nil {
				return err
			}
			if e.has(refIn(pair)) == has {
				some = append(some, pair...)
			}
		}
		return nil
	})
	return some, err
}

// mayPurge comes before the directories are asked which refs to drop. It fails while a pack that they lack may yet come.
func (s *Service) mayPurge() error {
	var whole bool
	if s.log.View(func(r rsm.Reader) { whole = packdir.SiteWhole(r) }); !whole {
		return vault.Errorf(vault.Busy, "packs are still being copied from the other site")
	}
	s.handedOver.Store(false)
	return nil
}

// purge drops those of some pairs that this site does not store, or this node does not own. It returns the refs of the former.
func (s *Service) purge(ctx context.Context, pairs []byte) (refset.Set, error) {
	if len(pairs) == 0 {
		return nil, nil
	}
	if err := s.mayPurge(); err != nil {
		return nil, err
	}
	gone, err := s.gone(ctx, refsIn(pairs), false)
	return gone, cmp.Or(s.remove(pairs, gone), err)
}

// remove also lists the entries that have several pairs in a row, which an earlier release did not.
func (s *Service) remove(pairs []byte, gone refset.Set) error {
	var last vault.ChunkID
	l := s.layout()
	isStale := func(pair []byte) bool { return !l.owned[partitionOf(pair)] || gone.Has(refIn(pair)) }
	pairs = pairsWhere(pairs, func(pair []byte) bool {
		second := vault.ChunkID(pair) == last
		last = vault.ChunkID(pair)
		return second || isStale(pair)
	})
	for part := range slices.Chunk(pairs, dropsPerTurn*pairBytes) {
		_, err := s.store.update(func(t txn) error {
			l, t.cursor = s.current.Load(), t.version.Cursor()
			defer t.cursor.Close()
			t.unlogged = true // this may be long after an erasure, and each copy purges by itself
			for _, pair := range opDrop.inKeyOrder(part) {
				id := (*vault.ChunkID)(pair)
				old, err := t.get(id)
				if err != nil {
					return err
				}
				if isStale(pair) {
					t.set(id, old, old.without(refIn(pair)))
				} else if _, listed := s.store.contested[*id]; !listed && len(old.losers) > 0 {
					t.noteCopies(id, old)
				}
			}
			return nil
		})
		if err = cmp.Or(err, s.makeRoom()); err != nil {
			return err
		}
	}
	return nil
}
