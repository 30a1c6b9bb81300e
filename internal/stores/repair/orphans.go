package repair

import (
	"cmp"
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// dropOrphans forgets shards that have no place, and returns those that it retains: the node that took the place is
// not trusted, and the pack may need the shard once the right disks are back. One that fails to hand over its pieces
// stays too.
func (s *Service) dropOrphans(ctx context.Context, orphans []shard.Held) (retained []shard.Held, err error) {
	var spent []shard.Held
	ask := sync.OnceValue(s.askCustody)
	for _, h := range orphans {
		begun := s.config.Log.Applied()
		p := s.packs.Record(h.Pack)
		if nodes := p.GetStripe().GetNodes(); int(h.Index) >= len(nodes) || p.KeptSlots().Empty() {
			spent = append(spent, h)
			continue
		}
		known, heir := ask(), p.Stripe.Nodes[h.Index]
		failed := s.handOver(ctx, h, p, known.lacks[heir][h.Pack], begun)
		err = cmp.Or(err, failed)
		isSafe := known.keeps(heir, h.Pack) || known.outlasts(h.Pack, p.Stripe.Geometry(), p.Stripe.Nodes)
		if failed == nil && (isSafe || s.copyNeedsRoomOf(ctx, p)) {
			spent = append(spent, h)
		} else {
			retained = append(retained, h)
		}
	}
	if s.store.Remove(spent); len(retained) > 0 {
		s.retainedUnder.Store(new(ask()))
	}
	return retained, err
}

// copyNeedsRoomOf reports whether an orphan gives way to a copy from the twin, which has its pack too. All the nodes of
// a cell that was emptied are in doubt, and its copy may need all their room.
func (s *Service) copyNeedsRoomOf(ctx context.Context, p *packdir.Pack) bool {
	return s.refilling() && s.packs.SpaceIsLow() && s.twinKeepsMembers(ctx, p)
}

// custodyChanged reports whether this node has retained orphans, and what it then heard from its cell no longer holds.
func (s *Service) custodyChanged() bool {
	then := s.retainedUnder.Load()
	return then != nil && !then.equal(s.askCustody())
}

// handOver gives the node that took an orphan's place the pieces of missing slots, which it could not rebuild. If that
// node lacks its shard, it gets all the pieces.
func (s *Service) handOver(ctx context.Context, h shard.Held, p *packdir.Pack, heirLacks bool, begun uint64) error {
	slots := p.MissingSlots()
	if heirLacks {
		slots = p.KeptSlots()
	}
	if slots.Empty() {
		return nil
	}
	reader := s.store.NewReader()
	defer reader.Close()
	raw, err := reader.Read(h.Key, slots, false)
	if err != nil || raw == nil {
		return err
	}
	held, err := pack.Parse(raw)
	if err != nil || held.Slots.Empty() {
		return err
	}
	if g := p.Stripe.Geometry(); held.Geometry != g {
		if p.MissingSlots().Empty() {
			return nil
		}
		return vault.Errorf(vault.Failed, "%s has pieces of missing chunks, but is coded %s and its pack %s", h.Key, held.Geometry, g)
	}
	return s.packs.Cell().Give(ctx, p.Stripe.Nodes[h.Index], raw, begun)
}
