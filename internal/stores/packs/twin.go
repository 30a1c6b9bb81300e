package packs

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// poolsAtOnce keeps a whole pack that the twin has reclaimed from costing a crossing of the link for each of its slots in turn.
const poolsAtOnce = 32

var describeMethod = wire.NewMethod[DescribeRequest, packdir.Pack]("packs.describe", vault.RoleNode, wire.Ordinary)

// TwinIsDown reports whether the twin is known to be out of reach.
func (s *Service) TwinIsDown() bool { return wire.Down(site.Twin(s.config.Peers)) }

// RecoverChunks returns those of the sought slots that can be had. It joins what was fetched, and asks the twin for the rest.
func (s *Service) RecoverChunks(ctx context.Context, w *shard.Want, sought refset.Slots) (slots refset.Slots, chunks []pack.Chunk, err error) {
	found := make(map[uint16]pack.Chunk, w.Slots.Len())
	w.Shards.Join(func(slot uint16, chunk pack.Chunk) { found[slot] = chunk })
	s.borrow(ctx, w.Pack, sought, found)
	absent := absentFrom(found, sought)
	lacking, at := s.RefsOf(w.Pack, absent), slices.Collect(absent.All())
	fromTwin, unsure := s.ReadCell(ctx, s.self.SiteID().Other(), s.self.CellID(), lacking, Background)
	if unsure != nil {
		// The twin may be waiting for a silent node, as this site is. Its pieces can give a chunk, but cannot show that one is gone.
		if s.TwinIsDown() || slices.ContainsFunc(at, func(slot uint16) bool { return w.Shards.Holding(slot) == 0 }) {
			return nil, nil, unsure
		}
		fromTwin = make([]pack.Chunk, len(lacking))
	}
	asking, askingCtx := errgroup.WithContext(ctx)
	asking.SetLimit(poolsAtOnce)
	for i, chunk := range fromTwin {
		if chunk.Sealed == nil && askingCtx.Err() == nil {
			asking.Go(func() (err error) {
				fromTwin[i], err = s.poolPieces(askingCtx, w, at[i], lacking[i], unsure != nil)
				if fromTwin[i].Sealed == nil {
					return cmp.Or(unsure, err)
				}
				return nil
			})
		}
	}
	if err := cmp.Or(asking.Wait(), ctx.Err()); err != nil {
		return nil, nil, err
	}
	for i, chunk := range fromTwin {
		found[at[i]] = chunk
	}
	for slot := range sought.All() {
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

// twinHas reports whether the twin may have a slot that the want lacks. Those that are missing have been found if it can read them.
func (s *Service) twinHas(ctx context.Context, p *packdir.Pack, w *shard.Want) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	var lacking refset.Slots
	for slot := range w.Slots.All() {
		if !w.Has(slot) {
			lacking = lacking.With(slot)
		}
	}
	if awaited := slices.Clone(lacking).AndNot(p.MissingSlots()); !awaited.Empty() {
		theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: p.Id})
		if err != nil && vault.KindOf(err) != vault.NotFound {
			return false, err
		} else if err == nil && !theirs.KeptSlots().And(awaited).Empty() {
			return true, nil
		}
	}
	missing := refset.Set{w.Pack: lacking.And(p.MissingSlots())}
	chunks, err := s.ReadCell(ctx, s.self.SiteID().Other(), s.self.CellID(), slices.Collect(missing.All()), Background)
	return slices.ContainsFunc(chunks, func(c pack.Chunk) bool { return c.Sealed != nil }), err
}

// TwinKeeps reports whether the twin says that it has all that a pack keeps here.
func (s *Service) TwinKeeps(ctx context.Context, p *packdir.Pack) bool {
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: p.Id})
	return err == nil && p.KeptSlots().AndNot(theirs.KeptSlots().AndNot(theirs.MissingSlots())).Empty()
}

func (s *Service) serveDescribe(ctx context.Context, _ *vault.Identity, request *DescribeRequest) (*packdir.Pack, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if p := s.describe(id); p != nil {
		return p, nil
	}
	return nil, vault.Errorf(vault.NotFound, "pack %s is not at this site", id)
}
