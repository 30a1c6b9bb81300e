package packs

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// Record returns this replica's record of a pack, or nil.
func (s *Service) Record(id vault.PackID) (p *packdir.Pack) {
	s.config.Log.View(func(r rsm.Reader) { p = packdir.Get(r, id) })
	return p
}

// Located returns this replica's record of the pack that has another's shards, or nil.
func (s *Service) Located(id vault.PackID) (p *packdir.Pack) {
	s.config.Log.View(func(r rsm.Reader) { p = packdir.Locate(r, packdir.Get(r, id)) })
	return p
}

// describe is Record as a model for a copy, which needs the geometry. So a member of a merged pack gets that one's stripe.
func (s *Service) describe(id vault.PackID) (p *packdir.Pack) {
	s.config.Log.View(func(r rsm.Reader) {
		p = packdir.Get(r, id)
		if p.GetPlace() != nil {
			merged := packdir.Locate(r, p)
			p.Stripe, p.NarrowedFrom = merged.Stripe, merged.NarrowedFrom
		}
	})
	return p
}

// RefsOf is packdir.RefsOf on this replica.
func (s *Service) RefsOf(id vault.PackID, slots refset.Slots) (refs []vault.Ref) {
	if !slots.Empty() {
		s.config.Log.View(func(r rsm.Reader) { refs = packdir.RefsOf(r, id, slots) })
	}
	return refs
}

// Table returns, by slot, the chunk IDs of one of this cell's packs, for rebuilding the index.
// A slot that is reclaimed or lost has a zero ID.
func (s *Service) Table(ctx context.Context, p *packdir.Pack) ([]vault.ChunkID, error) {
	w := &shard.Want{Pack: p.PackID(), Slots: p.KeptSlots()}
	if err := s.Gather(ctx, []*shard.Want{w}, shard.IDsOnly); err != nil {
		return nil, err
	}
	ids := make([]vault.ChunkID, p.Slots)
	w.Shards.List(func(slot uint16, id vault.ChunkID, _ int) {
		if int(slot) < len(ids) {
			ids[slot] = id
		}
	})
	return ids, nil
}
