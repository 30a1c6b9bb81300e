package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A broken link between two cellmates must not make either think that the other is dead: the rest of the cell would
// disagree, and a follower would stay without a leader. So their calls take a detour through a third cellmate.
// Each node holds each cellmate to be in one of three states:
//
//	direct    The connection works, and every call uses it.
//	detoured  It does not, but a ping that a third node passed on was answered. Calls go by that node.
//	down      Neither. Calls fail at once.
//
// For example, the link between A and B breaks. After 0.4 s of silence A pings B by way of every other cellmate, and
// C's ping is answered first. From that ping B learns that it should doubt its own link to A, and does the same. At 1 s
// both give up on the link. The calls that were on it fail, as they would if a node had died, and their repeats go by C.
// The link is dialled again all the while, and is used as soon as it answers.
const (
	// searchGap is the time after which a detour is tried again, or sought again, if someone needs it.
	searchGap = 2 * time.Second
	// detourLife is how long a detour is trusted after its last answer.
	detourLife = 5 * time.Second
	// brokenAfter is how long a detour must have been needed before the link is called broken. A cellmate that has
	// just started can answer by a detour before its own link is dialled again.
	brokenAfter = 3 * time.Second
)

var (
	relayMethod   = wire.NewMethod[Relayed, RelayedReply]("peers.relay", vault.RoleNode, wire.AnyStage)   // to the third node
	deliverMethod = wire.NewMethod[Relayed, RelayedReply]("peers.deliver", vault.RoleNode, wire.AnyStage) // from it
)

// detour is a third node by which a cellmate has answered.
type detour struct {
	via      *wire.Remote
	answered time.Time
}

// mateCaller reaches a cellmate, directly or by a detour, and times the calls that should be prompt.
type mateCaller struct {
	peers  *Peers
	id     vault.NodeID
	direct *wire.Remote
	calls  *timing

	detour    atomic.Pointer[detour]
	searching atomic.Bool
	searched  atomic.Pointer[time.Time] // when the last search began
	detoured  atomic.Pointer[time.Time] // when a detour first answered in place of the link
}

func (c *mateCaller) Slow() bool { return c.direct.Slow() }

func (c *mateCaller) Down() bool { return c.direct.Down() && c.way() == nil }

func (c *mateCaller) Silent() bool { return c.direct.Silent() && c.way() == nil }

func (c *mateCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	if method.Is(wire.Prompt) && c.peers.slowness != nil {
		defer c.peers.timed(c.id, c.calls)()
	}
	if c.direct.Down() {
		if way := c.way(); way != nil {
			return c.callBy(ctx, way, method, request, reply)
		}
	} else if c.detoured.Load() != nil {
		c.detoured.Store(nil)
	}
	return c.direct.Call(ctx, method, request, reply)
}

// way returns the detour, or nil. Whoever asks has found the link down, so it also keeps the search going.
func (c *mateCaller) way() *detour {
	if last := c.searched.Load(); last == nil || time.Since(*last) >= searchGap {
		c.startSearch()
	}
	way := c.detour.Load()
	if way == nil || time.Since(way.answered) >= detourLife {
		return nil
	}
	if way.via.Down() {
		c.drop(way)
		return nil
	}
	return way
}

func (c *mateCaller) linkBroken() bool {
	since := c.detoured.Load()
	return c.direct.Down() && c.way() != nil && since != nil && time.Since(*since) >= brokenAfter
}

func (c *mateCaller) callBy(ctx context.Context, way *detour, method wire.Spec, request, reply wire.Message) error {
	body := make([]byte, request.SizeVT())
	if _, err := request.MarshalToSizedBufferVT(body); err != nil {
		return vault.Errorf(vault.Invalid, "%s: encoding the request: %w", method.Name, err)
	}
	answer, err := relayMethod.Call(ctx, way.via, &Relayed{To: uint32(c.id), Method: method.Name, Request: body})
	if err != nil {
		if vault.Transient(err) { // of the handler or of the detour: a search tells which
			c.startSearch()
		}
		return err
	}
	if err := reply.UnmarshalVTUnsafe(answer.Reply); err != nil {
		reply.Reset()
		return vault.Errorf(vault.Unknown, "%s: malformed reply from node %d: %w", method.Name, c.id, err)
	}
	return nil
}

func (c *mateCaller) drop(way *detour) {
	if c.detour.CompareAndSwap(way, nil) {
		c.startSearch()
	}
}

// startSearch does nothing while a search is under way.
func (c *mateCaller) startSearch() {
	if !c.searching.CompareAndSwap(false, true) {
		return
	}
	c.searched.Store(new(time.Now()))
	go func() {
		defer c.searching.Store(false)
		way := c.search()
		if way == nil {
			c.detoured.Store(nil)
		} else {
			c.detoured.CompareAndSwap(nil, &way.answered)
		}
		c.detour.Store(way)
	}()
}

// search pings the cellmate by way of every other that can be reached, and returns the first way to answer, or nil.
func (c *mateCaller) search() *detour {
	ctx, cancel := context.WithTimeout(c.peers.life, detourLife)
	defer cancel()
	var (
		pings sync.WaitGroup
		first atomic.Pointer[detour]
	)
	for _, member := range c.peers.Members() {
		third := c.peers.mate(member.NodeID())
		if third == nil || third == c || third.direct.Down() {
			continue
		}
		pings.Go(func() {
			if _, err := relayMethod.Call(ctx, third.direct, &Relayed{To: uint32(c.id), Method: ping.Name}); err == nil {
				first.CompareAndSwap(nil, &detour{third.direct, time.Now()})
				cancel()
			}
		})
	}
	pings.Wait()
	return first.Load()
}

// mate returns nil for this node, and for one that is not of its cell at its site.
func (p *Peers) mate(id vault.NodeID) *mateCaller {
	if id == p.identity.Node {
		return nil
	}
	if n := p.node(id); n != nil {
		return n.mate
	}
	return nil
}

// serveRelay passes a call on over this node's own link, so that no call takes more than one detour.
func (p *Peers) serveRelay(ctx context.Context, from *vault.Identity, call *Relayed) (*RelayedReply, error) {
	to := p.mate(vault.NodeID(call.To))
	if to == nil || p.mate(from.Node) == nil {
		return nil, errNotCellmates(from.Node, vault.NodeID(call.To))
	}
	call.From, call.Name, call.Serial, call.Incarnation = uint32(from.Node), from.Name, from.Serial, from.Incarnation
	return deliverMethod.Call(ctx, to.direct, call)
}

// serveDelivery runs a call as its first caller's, under all the checks of a direct one.
func (p *Peers) serveDelivery(ctx context.Context, third *vault.Identity, call *Relayed) (*RelayedReply, error) {
	sender := p.mate(vault.NodeID(call.From))
	if sender == nil || p.mate(third.Node) == nil {
		return nil, errNotCellmates(vault.NodeID(call.From), third.Node)
	}
	if call.Method == ping.Name { // the sender doubts the link, and calls in the other direction should not wait anew
		sender.direct.Suspect(wire.SuspectAfter)
		sender.way()
	}
	from := &vault.Identity{
		Name: call.Name, Serial: call.Serial, Roles: vault.RoleNode, Node: sender.id, Site: third.Site, Incarnation: call.Incarnation,
	}
	request, reply := encoded(call.Request), encoded(nil)
	if err := p.server.Local(from).Call(ctx, wire.Spec{Name: call.Method}, &request, &reply); err != nil {
		return nil, err
	}
	return &RelayedReply{Reply: reply}, nil
}

func errNotCellmates(one, other vault.NodeID) error {
	return vault.Errorf(vault.Unavailable, "nodes %d and %d are not both known to be of this cell", one, other)
}

// encoded is a wire.Message of any type, as its bytes.
type encoded []byte

func (e *encoded) SizeVT() int { return len(*e) }

func (e *encoded) MarshalToSizedBufferVT(dst []byte) (int, error) {
	return copy(dst[len(dst)-len(*e):], *e), nil
}

func (e *encoded) UnmarshalVTUnsafe(raw []byte) error {
	*e = raw
	return nil
}

func (e *encoded) Reset() { *e = nil }
