package repair

import (
	"cmp"
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// dropOrphans forgets shards that have no place. One that fails to hand over its pieces stays.
func (s *Service) dropOrphans(ctx context.Context, orphans []shard.Held) (err error) {
	var spent []shard.Held
	for _, h := range orphans {
		failed := s.handOver(ctx, h)
		if err = cmp.Or(err, failed); failed == nil {
			spent = append(spent, h)
		}
	}
	s.store.Remove(spent)
	return err
}

// handOver gives an orphan's pieces of missing slots to the node that took its place, which could not rebuild them.
func (s *Service) handOver(ctx context.Context, h shard.Held) error {
	begun := s.config.Log.Applied()
	p := s.packs.Record(h.Pack)
	if p.GetStripe() == nil || p.MissingSlots().Empty() {
		return nil
	}
	reader := s.store.NewReader()
	defer reader.Close()
	raw, err := reader.Read(h.Key, p.MissingSlots(), false)
	if err != nil || raw == nil {
		return err
	}
	held, err := pack.Parse(raw)
	if err != nil || held.Slots.Empty() {
		return err
	}
	if g := p.Stripe.Geometry(); held.Geometry != g {
		return vault.Errorf(vault.Failed, "%s has pieces of missing chunks, but is coded %s and its pack %s", h.Key, held.Geometry, g)
	}
	return s.packs.Cell().Give(ctx, p.Stripe.Nodes[h.Index], raw, begun)
}
