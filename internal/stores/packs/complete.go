package packs

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	// urgentPulls bounds the packs that one call copies at once, ahead of the backfill.
	urgentPulls = 16
	// maxPullBytes bounds the packs that a node is copying from the twin.
	maxPullBytes = 32 << 20
)

// Complete makes sure that those of the packs which the directory lacks are really gone. While a
// rebuild is under way it copies them from the twin, and is Unavailable if it cannot (R8).
func (s *Service) Complete(ctx context.Context, ids iter.Seq[vault.PackID]) error {
	if s.config.Whole == nil || s.config.Whole() {
		return nil
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(urgentPulls)
	seen := map[vault.PackID]bool{}
	for id := range ids {
		if seen[id] || s.Record(id) != nil {
			continue
		}
		seen[id] = true
		all.Go(func() error {
			err := s.config.Log.Barrier(ctx)
			if err == nil {
				err = s.Pull(ctx, id)
			}
			if kind := vault.KindOf(err); err != nil && kind != vault.NotFound && kind != vault.Damaged {
				return vault.Errorf(vault.Unavailable, "pack %s has yet to be copied from the other site: %v", id, err.Error())
			}
			return nil
		})
	}
	return all.Wait()
}

func packsOf(refs []vault.Ref) iter.Seq[vault.PackID] {
	return func(yield func(vault.PackID) bool) {
		for _, ref := range refs {
			if !yield(ref.Pack) {
				return
			}
		}
	}
}

// reindex takes the chunks of a pack's slots, in order.
func (s *Service) reindex(ctx context.Context, id vault.PackID, slots refset.Slots, chunks []pack.Chunk) error {
	if s.config.Reindex == nil {
		return nil
	}
	var ids []vault.ChunkID
	var refs []vault.Ref
	for slot := range slots.All() {
		if chunks[0].ID != (vault.ChunkID{}) {
			ids, refs = append(ids, chunks[0].ID), append(refs, vault.Ref{Pack: id, Slot: slot})
		}
		chunks = chunks[1:]
	}
	return s.config.Reindex(ctx, ids, refs)
}

// Pull copies from the twin one of this cell's packs that this site lacks, without its reclaimed
// slots. It gives NotFound if the twin lacks it too, and Damaged if chunks are lost there; the rest
// is then copied all the same.
func (s *Service) Pull(ctx context.Context, id vault.PackID) error {
	if s.Record(id) != nil {
		return nil
	}
	theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: id[:]})
	if err != nil {
		return err
	}
	cost := min(weight(int(theirs.Bytes), int(theirs.Slots)), maxPullBytes)
	if err := s.pulling.Acquire(ctx, cost); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.pulling.Release(cost)
	w := &shard.Want{Pack: id, Slots: theirs.KeptSlots()}
	slots, chunks, err := s.RecoverChunks(ctx, w)
	if err != nil {
		return err
	}
	lost := slices.Clone(w.Slots).AndNot(slots)
	if !lost.Empty() {
		request := &DescribeRequest{Pack: id[:], Uncopied: lost.Append(nil)}
		if _, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), request); err != nil {
			return err
		}
	}
	if len(chunks) > 0 {
		record := &packdir.Pack{Id: id[:], Slots: theirs.Slots, Trimmed: packdir.EncodeSlots(theirs.AllSlots().AndNot(slots))}
		if _, err := s.place(ctx, &packdir.Register{Pack: record}, chunks, pack.Sum(0, chunks)); err != nil {
			return err
		}
		if err := s.reindex(ctx, id, slots, chunks); err != nil {
			return err
		}
	}
	if !lost.Empty() {
		return vault.Errorf(vault.Damaged, "copying pack %s: the other site cannot read %d of its chunks", id, lost.Len())
	}
	return nil
}
