package repair

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// measure returns the slots of which a fetched want has the lengths, and the sum of those.
func measure(w *shard.Want) (slots refset.Slots, bytes uint64) {
	w.Shards.List(func(slot uint16, _ vault.ChunkID, length int) { slots, bytes = slots.With(slot), bytes+uint64(length) })
	return slots, bytes
}

// miscounted reports whether the slots of a fetched want prove the record's bytes wrong.
func miscounted(p *packdir.Pack, w *shard.Want) bool {
	slots, bytes := measure(w)
	return bytes > p.Bytes || bytes < p.Bytes && slots.Len() == int(p.Slots)-p.TrimmedSlots().Len()
}

// recount corrects the bytes of those packs whose tables can all be read. One that was copied or trimmed while slots were missing has too few.
func (s *Service) recount(ctx context.Context, records []*packdir.Pack) error {
	wants := wantsOf(records, (*packdir.Pack).AllSlots)
	if err := s.packs.Gather(ctx, wants, shard.IDsOnly); err != nil {
		return err
	}
	for i, p := range records {
		if slots, bytes := measure(wants[i]); bytes != p.Bytes && slots.Len() == int(p.Slots)-p.TrimmedSlots().Len() {
			count := &packdir.Trimmed{Pack: p.Id, Slots: p.Trimmed, Bytes: bytes}
			if _, err := (&packdir.Command{Recount: count}).Propose(ctx, s.config.Log); err != nil {
				return err
			}
		}
	}
	return nil
}
