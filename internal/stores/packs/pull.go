package packs

import (
	"context"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// maxPullBytes bounds the packs that a node is copying from the twin.
const maxPullBytes = 32 << 20

// Pull copies from the twin one of this cell's packs that this site lacks, without its reclaimed
// slots. It gives NotFound if the twin lacks it too, and Damaged if the twin cannot read some chunks;
// the rest is then copied all the same, and those are logged as missing.
func (s *Service) Pull(ctx context.Context, id vault.PackID) error {
	return s.PullWithin(ctx, id, math.MaxInt64)
}

// RoomForCopies returns the bytes of pulled packs' shards for which each of six nodes has room.
func (s *Service) RoomForCopies(ctx context.Context) (int64, error) {
	return s.cell.RoomForCopies(ctx, pack.Narrow)
}

// PullWithin is Pull, but gives Full and sends no shard if each would need more than so much room.
func (s *Service) PullWithin(ctx context.Context, id vault.PackID, room int64) error {
	return s.pull(ctx, id, pullLimits{room: room, step: oneStep})
}

// PullInSteps is Pull, but asks the twin for only a step at a time.
func (s *Service) PullInSteps(ctx context.Context, id vault.PackID, step Step) error {
	return s.pull(ctx, id, pullLimits{room: math.MaxInt64, step: step})
}

// pullLimits bound the bytes of each shard of a copy, and of each request to the twin.
type pullLimits struct {
	room int64
	step Step
}

func (s *Service) pull(ctx context.Context, id vault.PackID, limits pullLimits) error {
	leave, err := s.pulls.Enter(ctx, string(id[:]))
	if err != nil {
		return err
	}
	defer leave()
	if s.Record(id) != nil {
		return nil
	}
	theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: id[:]})
	if err != nil {
		return err
	}
	return s.copyIn(ctx, theirs, theirs.KeptSlots(), false, limits)
}

// Account makes the directory keep some slots of one of this cell's packs, which a backup reaches. If it has reclaimed
// any, or has no such pack, it stores the pack again with them. Those that neither site can give are logged as missing.
func (s *Service) Account(ctx context.Context, id vault.PackID, reached refset.Slots) error {
	ours := s.describe(id)
	if ours != nil && (ours.Merged || ours.ReclaimedSlots().And(reached).Empty()) {
		return nil
	}
	model, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: id[:]})
	slots := slices.Clone(reached)
	switch {
	case err != nil && vault.KindOf(err) != vault.NotFound:
		return err
	case ours != nil:
		model, slots = ours, slots.Or(ours.KeptSlots())
	case err == nil:
		slots = slots.Or(model.KeptSlots())
	default:
		g := pack.Narrow
		if s.HasNodesFor(pack.Wide) { // pieces on the disks are of use only to a record of their own geometry
			if g, err = s.cell.GeometryOnDisks(ctx, id, slots); err != nil {
				return err
			}
		}
		model = &packdir.Pack{Id: id[:], Slots: vault.MaxSlots, Stripe: packdir.NewStripe(g, nil, 0)}
	}
	err = s.copyIn(ctx, model, slots.And(model.AllSlots()), true, pullLimits{room: math.MaxInt64, step: oneStep})
	if vault.KindOf(err) == vault.Damaged {
		return nil
	}
	return err
}

// copyIn stores and registers some slots of the pack that the model describes, from whichever site can give them.
// The copy has the model's geometry if the cell can place it, so that the two sites can pool their pieces.
func (s *Service) copyIn(ctx context.Context, model *packdir.Pack, kept refset.Slots, revive bool, limits pullLimits) error {
	if kept.Empty() {
		return nil
	}
	id, cost := model.PackID(), min(weight(int(model.Bytes), int(model.Slots)), maxPullBytes)
	if err := s.pulling.Acquire(ctx, cost); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.pulling.Release(cost)
	w := &shard.Want{Pack: id, Slots: kept}
	if revive {
		if err := s.Gather(ctx, []*shard.Want{w}, shard.Enough); err != nil {
			return err
		}
	}
	slots, chunks, err := s.recoverInSteps(ctx, w, kept, max(int64(model.Bytes)/int64(kept.Len()), 1), limits.step)
	if err != nil {
		return err
	}
	g := model.IntendedGeometry()
	if g == pack.Narrow && int64(g.ShardBytes(slots, chunks)) > limits.room { // any other asks for itself
		return shard.CellFull(g)
	}
	missing := slices.Clone(kept).AndNot(slots)
	record := &packdir.Pack{
		Id: id[:], Slots: model.Slots, Trimmed: packdir.EncodeSlots(model.AllSlots().AndNot(kept)), Missing: packdir.EncodeSlots(missing),
	}
	if _, err := s.place(ctx, &packdir.Register{Pack: record, Revive: revive, Copied: true}, g, chunks, pack.Sum(0, chunks)); err != nil {
		return err
	}
	if err := s.reindex(ctx, id, slots, chunks, !revive); err != nil {
		return err
	}
	if !missing.Empty() {
		return vault.Errorf(vault.Damaged, "copying pack %s: the other site cannot read %d of its chunks", id, missing.Len())
	}
	return nil
}

// Seek logs as found those of a fetched want's missing slots that the two sites can give after all.
func (s *Service) Seek(ctx context.Context, w *shard.Want) error {
	slots, chunks, err := s.RecoverChunks(ctx, w, w.Slots)
	if err != nil || slots.Empty() {
		return err
	}
	s.config.Logger.Info("chunks that were missing can be read again", "pack", w.Pack.String(), "chunks", slots.Len())
	found := &packdir.MarkMissing{Pack: w.Pack[:], Found: packdir.EncodeSlots(slots)}
	if _, err := (&packdir.Command{MarkMissing: found}).Propose(ctx, s.config.Log); err != nil {
		return err
	}
	return s.reindex(ctx, w.Pack, slots, chunks, false)
}

// reindex takes the chunks of a pack's slots, in order.
func (s *Service) reindex(ctx context.Context, id vault.PackID, slots refset.Slots, chunks []pack.Chunk, firstCopy bool) error {
	if s.config.Reindex == nil {
		return nil
	}
	var ids []vault.ChunkID
	var refs []vault.Ref
	for i, ref := range s.RefsOf(id, slots) {
		if chunks[i].ID != (vault.ChunkID{}) && !ref.IsZero() {
			ids, refs = append(ids, chunks[i].ID), append(refs, ref)
		}
	}
	return s.config.Reindex(ctx, ids, refs, firstCopy)
}
