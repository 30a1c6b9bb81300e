package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A pack needs a node with room for each shard. So a node that is low on space offers its shards to cellmates that have
// far more, in rounds, and frees their space after each. Its copies go as any others do that have lost their place.
// A node whose repairs are stuck offers them to any cellmate with room: see scarcity.go.

const (
	// reliefTick is how often a node looks whether it is crowded.
	reliefTick = 5 * time.Second
	// reliefRetry follows a round whose space could not be freed.
	reliefRetry = time.Minute
	// A round moves a sixteenth of the disk's shards, and no more than this.
	maxRoundBytes = 4 << 30
	roundPart     = 16
	// offerBytes is where an offer takes no further shard.
	offerBytes = 2 * packs.FullBytes
)

// keepRoomy does nothing while the disk has room.
func (s *Service) keepRoomy(ctx context.Context) {
	for pause := reliefTick; pace.Tick(ctx, pause); {
		pause = reliefTick
		space := s.store.Space()
		toFree := s.health.lastScarcity().bytesToFree(space)
		if toFree == 0 && (!s.packs.SpaceIsLow() || !s.compared()) || space.Used == 0 || !s.mayTrade() {
			continue
		}
		r := s.newRound()
		r.toFree = toFree
		err := r.run(ctx)
		s.warn(ctx, "moving shards to emptier nodes failed", err)
		if r.moved == 0 {
			pause += restFactor * r.scan
			continue
		}
		s.config.Logger.Info("shards have moved to emptier nodes", "bytes", r.moved)
		_, unfreed := s.compactDisk(ctx, shard.Thorough)
		if s.warn(ctx, "compaction failed", unfreed); unfreed != nil {
			pause = reliefRetry
		} else if err == nil {
			pause = 0
		}
	}
}

// round is what a crowded node knows while it offers shards.
type round struct {
	*Service
	usher   vault.NodeID
	rooms   map[uint32]int64 // of the nodes that may take shards
	sound   map[uint32]bool  // the nodes that stay, answer, and can name all the shards that they lack
	lacking map[vault.PackID]bool
	space   shard.Space // as it was before any move
	toFree  int64       // if it is set, the round makes room for stuck repairs
	moved   int64
	scan    time.Duration
}

func (s *Service) newRound() *round {
	r := &round{Service: s, rooms: map[uint32]int64{}, sound: map[uint32]bool{}, lacking: map[vault.PackID]bool{}, space: s.store.Space()}
	replies := s.askHealth()
	// Nodes that share a disk differ only in when they have looked at it.
	r.space.Free = max(r.space.Free, s.store.Space().Free)
	for _, node := range s.config.Peers.Members() {
		reply := replies[node.Id]
		if reply == nil || node.Leaving {
			continue
		}
		r.sound[node.Id] = reply.Audited && reply.Unlisted == 0
		for id := range reply.missingPacks {
			r.lacking[id] = true
		}
		// A move to a node in doubt may free nothing: see dropOrphans.
		if node.Id != s.self.Id && (!reply.Lapsed || fewDoubtful(replies) || s.refilling()) {
			r.rooms[node.Id] = reply.Room
		}
	}
	if len(r.sound) > 0 {
		r.usher = vault.NodeID(slices.Min(slices.Collect(maps.Keys(r.sound))))
	}
	return r
}

func (r *round) free() int64 { return r.space.Free + r.moved }

// left returns the bytes that the round may yet move.
func (r *round) left() int64 {
	most := min(r.space.Used/roundPart+1, maxRoundBytes)
	if r.toFree > 0 {
		most = min(most, r.toFree)
	}
	return most - r.moved
}

// isTaker reports whether a node has enough room to be offered shards.
func (r *round) isTaker(id uint32) bool {
	if r.toFree > 0 {
		return r.rooms[id] > 0
	}
	return r.farMore(r.rooms[id], r.free())
}

// takers returns the nodes that have enough room, the emptiest first, unless the round has moved enough.
func (r *round) takers() []uint32 {
	if r.left() <= 0 {
		return nil
	}
	takers := slices.DeleteFunc(slices.Sorted(maps.Keys(r.rooms)), func(id uint32) bool { return !r.isTaker(id) })
	slices.SortStableFunc(takers, func(a, b uint32) int { return cmp.Compare(r.rooms[b], r.rooms[a]) })
	return takers
}

// run lets packs come to lie in fewer racks only if nothing else helps a disk that is nearly full.
func (r *round) run(ctx context.Context) error {
	err := r.offerAll(ctx, false)
	if err == nil && r.moved == 0 && r.free() < max(r.space.Used/roundPart, packs.FullBytes) {
		err = r.offerAll(ctx, true)
	}
	return err
}

// offerAll goes file by file, so that few must be rewritten.
func (r *round) offerAll(ctx context.Context, pressed bool) (err error) {
	takers := r.takers()
	if len(takers) == 0 || !r.sound[r.self.Id] {
		return nil
	}
	var some []shard.Held
	bytes, start := 0, time.Now()
	for h := range r.store.ByFile {
		if slices.ContainsFunc(takers, func(to uint32) bool { return r.mayOffer(h, to, pressed) }) {
			some, bytes = append(some, h), bytes+h.Bytes
		}
		if len(some) == batchPacks || int64(bytes) >= min(offerBytes, r.left()) {
			r.scan += time.Since(start)
			err = errors.Join(err, r.offer(ctx, some, pressed))
			some, bytes, takers, start = nil, 0, r.takers(), time.Now()
		}
		if len(takers) == 0 || ctx.Err() != nil {
			return err
		}
	}
	r.scan += time.Since(start)
	return errors.Join(err, r.offer(ctx, some, pressed))
}

// mayOffer leaves alone a pack that needs repair, or may. To make room for stuck repairs, it is enough that the pack
// has parity left: with two nodes down, few packs are whole.
func (r *round) mayOffer(h shard.Held, to uint32, pressed bool) bool {
	p := r.packs.Record(h.Pack)
	if !r.isMine(p, h) || r.lacking[h.Pack] || !mayMove(r.config.Peers.Map(), p, r.self.Id, to, pressed) {
		return false
	}
	unsound := 0
	for _, id := range p.Stripe.Nodes {
		if !r.sound[id] {
			unsound++
		}
	}
	if r.toFree > 0 {
		return unsound < p.Stripe.Geometry().Parity() && int64(h.Bytes) <= r.rooms[to]
	}
	return unsound == 0 && r.evensOut(r.rooms[to], r.free(), int64(h.Bytes))
}

// offer gives each taker in turn what the others have left. One that fails gets no more in this round.
func (r *round) offer(ctx context.Context, held []shard.Held, pressed bool) (err error) {
	for _, to := range r.takers() {
		offer := &Offer{From: r.self.Id, To: to, Free: r.free(), Pressed: pressed}
		for _, h := range held {
			if r.mayOffer(h, to, pressed) {
				offer.Shards = append(offer.Shards, &Offered{Pack: h.Pack[:], Bytes: int64(h.Bytes)})
			}
		}
		if len(offer.Shards) == 0 || !r.isTaker(to) {
			continue
		}
		began := time.Now()
		reply, failed := r.send(ctx, offer)
		r.rooms[to], err = reply.GetRoom(), errors.Join(err, failed)
		if failed := r.config.Log.Barrier(ctx); failed != nil {
			clear(r.rooms)
			return errors.Join(err, failed)
		}
		var taken []shard.Held
		held = slices.DeleteFunc(held, func(h shard.Held) bool {
			gone := !r.isMine(r.packs.Record(h.Pack), h)
			if gone {
				r.moved, taken = r.moved+int64(h.Bytes), append(taken, h)
			}
			return gone
		})
		if !r.compared() { // compaction then keeps all that has no place, but this node has just seen where these went
			_, failed := r.dropOrphans(ctx, taken)
			err = errors.Join(err, failed)
		}
		if r.space.Free > r.space.Used/roundPart {
			r.clients.Rest(ctx, time.Since(began))
		}
	}
	return err
}

func (r *round) send(ctx context.Context, offer *Offer) (*OfferReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*site.CallTimeout) // it may wait for those of all the others
	defer cancel()
	return usherMethod.Call(ctx, r.config.Peers.Node(r.usher), offer)
}

// mayMove reports whether a pack is at rest, and stays spread over the racks if one node takes another's shard.
// If pressed, it need only outlast the loss of any one rack, and only if it does now.
func mayMove(m *site.Map, p *packdir.Pack, from, to uint32, pressed bool) bool {
	nodes := p.GetStripe().GetNodes()
	if !slices.Contains(nodes, from) || slices.Contains(nodes, to) || !isSettled(p) || p.KeptSlots().Empty() {
		return false
	}
	rack := func(id uint32) string { return m.Node(vault.NodeID(id)).GetRack() }
	if rack(to) == "" || rack(to) == rack(from) {
		return true
	}
	counts := map[string]int{}
	for _, id := range nodes {
		if rack(id) != "" {
			counts[rack(id)]++
		}
	}
	there, spare := counts[rack(to)], p.Stripe.Geometry().Parity()
	return there < max(counts[rack(from)], 1) || pressed && (there < spare || slices.Max(slices.Collect(maps.Values(counts))) > spare)
}
