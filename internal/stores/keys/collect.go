package keys

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func (s *Shards) count() (found int) {
	for _, shard := range s {
		if shard != nil {
			found++
		}
	}
	return found
}

func (s *Service) collect(ctx context.Context, wanted []wrapOf) ([]gathered, error) {
	return s.collectFrom(ctx, s.askingOrder(), wanted), nil
}

// askingOrder returns the cell's nodes: this one, then live ones, then the rest.
func (s *Service) askingOrder() []vault.NodeID {
	self := s.Peers.Self().NodeID()
	live, rest := []vault.NodeID{self}, []vault.NodeID(nil)
	members := s.Peers.Members()
	for _, i := range rand.Perm(len(members)) {
		switch id := members[i].NodeID(); {
		case id == self:
		case site.ConditionOf(s.Peers, id) == site.Well:
			live = append(live, id)
		default:
			rest = append(rest, id)
		}
	}
	return append(live, rest...)
}

// collection is the fetching of the shards of some secrets.
type collection struct {
	service *Service
	order   []vault.NodeID
	wanted  []wrapOf
	got     []gathered
	asked   [][vault.KeyShards]bool
	running []*fetching
	answers chan *fetching
}

// fetching is one call of a collection.
type fetching struct {
	node   vault.NodeID
	places []shardPlace
	items  []byte // of the reply
}

type shardPlace struct{ item, position int }

// collectFrom fetches four shards of each secret from the first nodes that hold them. It asks for the other two only
// where that fails, or lags behind the other calls. A secret that is left short has been asked of all its holders.
func (s *Service) collectFrom(ctx context.Context, order []vault.NodeID, wanted []wrapOf) []gathered {
	c := &collection{
		service: s, order: order, wanted: wanted, got: make([]gathered, len(wanted)),
		asked: make([][vault.KeyShards]bool, len(wanted)), answers: make(chan *fetching, 2*len(order)),
	}
	laggards := s.Peers.Health().Hedges.BeginRound()
	c.ask(ctx, false)
	for askedAll := false; slices.ContainsFunc(c.got, gathered.isShort) && (len(c.running) > 0 || !askedAll); {
		if len(c.running) == 0 {
			askedAll = true
			c.ask(ctx, true)
			continue
		}
		switch f, came, err := site.Await(ctx, laggards, c.answers); {
		case err != nil:
			c.giveUp()
			return c.got
		case came:
			if c.take(f); len(c.running) <= vault.KeyParityShards {
				laggards.FellowsAnswered()
			}
		case !askedAll:
			for _, f := range c.running {
				s.Peers.Health().Note(f.node, site.Lagging)
			}
			askedAll = true
			c.ask(ctx, true)
		}
	}
	return c.got
}

func (g gathered) isShort() bool { return g.shards.count() < vault.KeyDataShards }

// ask calls for just enough shards of each secret that is short, or for all that have not been asked for.
func (c *collection) ask(ctx context.Context, all bool) {
	plan := map[vault.NodeID][]shardPlace{}
	for item, w := range c.wanted {
		short := vault.KeyDataShards - c.got[item].shards.count()
		for _, node := range c.order {
			position := slices.Index(w.wrap.GetNodes(), uint32(node))
			if short <= 0 || position < 0 || position >= vault.KeyShards || c.asked[item][position] {
				continue
			}
			c.asked[item][position] = true
			plan[node] = append(plan[node], shardPlace{item, position})
			if !all {
				short--
			}
		}
	}
	for node, places := range plan {
		f, request := &fetching{node: node, places: places}, &Blob{Items: make([]byte, 0, len(places)*nameSize)}
		for _, p := range places {
			request.Items = secretName{c.wanted[p.item].id, c.wanted[p.item].wrap.Secret}.append(request.Items)
		}
		c.running = append(c.running, f)
		go func() {
			if reply, err := c.service.callToTheEnd(ctx, fetchCall, node, request); err == nil {
				f.items = reply.Items
			}
			c.answers <- f
		}()
	}
}

func (c *collection) take(f *fetching) {
	c.running = slices.DeleteFunc(c.running, func(other *fetching) bool { return other == f })
	answered := len(f.items) == len(f.places)*SlotSize
	for i, p := range f.places {
		if !answered || bytes.HasPrefix(f.items[i*SlotSize:], unreadSlot) {
			c.got[p.item].silent++
		} else if slot, err := ParseSlot(f.items[i*SlotSize:]); err == nil && int(slot.Position) == p.position {
			c.got[p.item].shards[p.position] = slot.Shard[:]
		}
	}
}

// giveUp counts every holder that has not answered as silent, so that no key seems lost for want of time.
func (c *collection) giveUp() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	c.ask(ended, true)
	for _, f := range c.running {
		for _, p := range f.places {
			c.got[p.item].silent++
		}
	}
}
