package repair

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// leastGap is the least difference in free bytes that is worth a move: two of the largest shards.
const leastGap = 2 * packs.FullBytes / vault.PackDataShards

var (
	usherMethod = wire.NewMethod[Offer, OfferReply]("repair.usher", vault.RoleNode, wire.Ordinary)
	takeMethod  = wire.NewMethod[Offer, OfferReply]("repair.take", vault.RoleNode, wire.Ordinary)
)

// farMore reports whether a node with so much room should relieve one with so much free. A copy from the
// twin may need all the room that the cell has.
func (s *Service) farMore(room, free int64) bool {
	gap := room - 2*max(free, 0)
	return gap >= leastGap || gap > 0 && !s.packs.Whole()
}

// evensOut reports whether it should take a shard of that size. It stays the emptier one, so nothing swings back.
func (s *Service) evensOut(room, free, bytes int64) bool {
	return s.farMore(room, free) && room-bytes >= max(free+bytes, 0)
}

func (s *Service) compared() bool { return s.config.Compared == nil || s.config.Compared() }

// mayTrade reports whether this node stays in its cell, and can trust the log. For a pack with no parity left, the marks' word will do.
func (s *Service) mayTrade() bool {
	return (s.compared() || s.health.lastScarcity().exposed && s.config.Proven != nil && s.config.Proven()) &&
		slices.ContainsFunc(s.config.Peers.Members(), func(n *site.Node) bool { return n.Id == s.self.Id && !n.Leaving })
}

// room returns the free bytes that a crowded cellmate may have. Repairs go first.
func (s *Service) room() int64 {
	if !s.mayTrade() {
		return 0
	}
	if scarce := s.health.lastScarcity(); scarce.exposed {
		return max(scarce.surplus(s.store.Space()), 0)
	}
	if !s.health.idle() {
		return 0
	}
	return max(s.store.Space().Free, 0)
}

// serveUsher passes offers on one at a time. All go through one node of the cell, since two moves of a pack's
// shards that each keep it spread over the racks may not do so together.
func (s *Service) serveUsher(ctx context.Context, _ *vault.Identity, offer *Offer) (*OfferReply, error) {
	if !slices.ContainsFunc(s.config.Peers.Members(), func(n *site.Node) bool { return n.Id == offer.To }) {
		return nil, vault.Errorf(vault.Unavailable, "node %d is not known to be in this cell", offer.To)
	}
	s.ushering.Lock()
	defer s.ushering.Unlock()
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	return takeMethod.Call(ctx, s.config.Peers.Node(vault.NodeID(offer.To)), offer)
}

func (s *Service) serveTake(ctx context.Context, _ *vault.Identity, offer *Offer) (*OfferReply, error) {
	s.taking.Lock()
	defer s.taking.Unlock()
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	var records []*packdir.Pack
	indexes, room, free := map[*packdir.Pack]int{}, s.room(), offer.Free
	exposed := s.health.lastScarcity().exposed
	for _, one := range offer.Shards {
		id, err := vault.ID16[vault.PackID](one.Pack)
		if err != nil {
			return nil, err
		}
		fits := s.evensOut(room, free, one.Bytes) || exposed && one.Bytes <= room
		if p := s.packs.Record(id); fits && mayMove(s.config.Peers.Map(), p, offer.From, s.self.Id, offer.Pressed) {
			records, indexes[p] = append(records, p), slices.Index(p.Stripe.Nodes, offer.From)
			room, free = room-one.Bytes, free+one.Bytes
		}
	}
	err := inBatches(ctx, slices.Values(records), true, func(batch []*packdir.Pack) error { return s.takeBatch(ctx, batch, indexes) })
	if err != nil {
		s.trimmed.Ring() // some copies may have got no place
		return nil, err
	}
	return &OfferReply{Room: s.room()}, nil
}

// takeBatch moves only what this site can give whole. The rest is for repair.
func (s *Service) takeBatch(ctx context.Context, records []*packdir.Pack, indexes map[*packdir.Pack]int) error {
	defer s.underway.begin()()
	wants := wantsOf(records, (*packdir.Pack).KeptSlots)
	if err := s.fetchInBackground(ctx, wants); err != nil {
		return err
	}
	var whole []*packdir.Pack
	var fetched []*shard.Want
	for i, w := range wants {
		if w.Complete() {
			whole, fetched = append(whole, records[i]), append(fetched, w)
		}
	}
	return s.rebuildAll(ctx, whole, fetched, indexes)
}
