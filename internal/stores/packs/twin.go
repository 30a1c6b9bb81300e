package packs

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

var describeMethod = wire.NewMethod[DescribeRequest, packdir.Pack]("packs.describe", vault.RoleNode, wire.Ordinary)

// RecoverChunks joins what was fetched, and asks the twin for the rest.
func (s *Service) RecoverChunks(ctx context.Context, w *shard.Want) (slots refset.Slots, chunks []pack.Chunk, err error) {
	found := make(map[uint16]pack.Chunk, w.Slots.Len())
	w.Shards.Join(func(slot uint16, chunk pack.Chunk) { found[slot] = chunk })
	var absent refset.Slots
	for slot := range w.Slots.All() {
		if found[slot].Sealed == nil {
			absent = absent.With(slot)
		}
	}
	lacking, at := s.RefsOf(w.Pack, absent), slices.Collect(absent.All())
	fromTwin, err := s.ReadCell(ctx, s.self.SiteID().Other(), s.self.CellID(), lacking, Background)
	if err != nil {
		return nil, nil, err
	}
	for i, chunk := range fromTwin {
		if chunk.Sealed == nil {
			if chunk, err = s.poolPieces(ctx, w, at[i], lacking[i]); err != nil {
				return nil, nil, err
			}
		}
		found[at[i]] = chunk
	}
	for slot := range w.Slots.All() {
		if found[slot].Sealed != nil {
			slots, chunks = slots.With(slot), append(chunks, found[slot])
		}
	}
	return slots, chunks, nil
}

// awaitsRepair fails as Unavailable if the twin has slots that the wants lack. If the twin does not say, the
// reader had better have the rest than nothing, and the others are not called lost: a twin that is stopped may start again.
func (s *Service) awaitsRepair(ctx context.Context, wants []*shard.Want) (unsure bool, _ error) {
	for _, w := range wants {
		if w.Complete() {
			continue
		}
		p := s.Record(w.Pack)
		if p == nil {
			continue
		}
		switch has, err := s.twinHas(ctx, p, w); {
		case has:
			return false, vault.Errorf(vault.Unavailable, "pack %s is being repaired from the other site", w.Pack)
		case err != nil:
			return true, nil
		}
	}
	return false, nil
}

// twinHas reports whether the twin may have a slot that the want lacks. A pack is marked lost for any one
// chunk, so there each slot is asked for.
func (s *Service) twinHas(ctx context.Context, p *packdir.Pack, w *shard.Want) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	var lacking refset.Slots
	for slot := range w.Slots.All() {
		if w.Shards.Holding(slot) < vault.DataShards {
			lacking = lacking.With(slot)
		}
	}
	if p.Lost {
		return s.TwinReads(ctx, refset.Set{w.Pack: lacking})
	}
	kept, _, err := s.TwinKeeps(ctx, w.Pack)
	return !kept.And(lacking).Empty(), err
}

// TwinKeeps returns the slots of a pack that the twin has not reclaimed, and whether it has the pack.
func (s *Service) TwinKeeps(ctx context.Context, id vault.PackID) (kept refset.Slots, has bool, err error) {
	theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: id[:]})
	if err == nil {
		return theirs.KeptSlots(), true, nil
	}
	if vault.KindOf(err) == vault.NotFound {
		err = nil
	}
	return nil, false, err
}

// TwinReads reports whether the twin can read any of the refs.
func (s *Service) TwinReads(ctx context.Context, refs refset.Set) (bool, error) {
	chunks, err := s.ReadCell(ctx, s.self.SiteID().Other(), s.self.CellID(), slices.Collect(refs.All()), Background)
	return slices.ContainsFunc(chunks, func(c pack.Chunk) bool { return c.Sealed != nil }), err
}

func (s *Service) serveDescribe(ctx context.Context, _ *vault.Identity, request *DescribeRequest) (*packdir.Pack, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if p := s.Record(id); p != nil {
		return p, s.noteUncopied(ctx, p, request.Uncopied)
	}
	return nil, vault.Errorf(vault.NotFound, "pack %s is not at this site", id)
}

// MarkLost logs whether a pack has any chunks that neither site can read.
func (s *Service) MarkLost(ctx context.Context, id vault.PackID, count int) error {
	s.config.Logger.Warn("recording whether a pack has chunks that neither site can read", "pack", id.String(), "lost", count)
	_, err := (&packdir.Command{MarkLost: &packdir.MarkLost{Pack: id[:], Found: count == 0}}).Propose(ctx, s.config.Log)
	return err
}

// noteUncopied marks a pack for slots that the twin could not copy from here. The twin's record will show
// them as reclaimed, and they must not be taken for dead.
func (s *Service) noteUncopied(ctx context.Context, p *packdir.Pack, encoded []byte) error {
	if len(encoded) == 0 || p.Lost {
		return nil
	}
	slots, _, err := refset.Slots(nil).Read(encoded)
	if slots = slots.And(p.KeptSlots()); err != nil || slots.Empty() {
		return err
	}
	return s.MarkLost(ctx, p.PackID(), slots.Len())
}
