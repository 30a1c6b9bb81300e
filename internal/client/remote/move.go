package remote

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A slow entry node goes on answering pings, and a client cannot tell it from a slow cluster by its own wait. So it goes by evidence.
//
// The answer to a Hello names a cellmate that has lately been far quicker, if there is one, and the backup goes on there.
// A call that outlasts the promise asks again. It is repeated at one other node, once that promises under half
// of the wait so far, and has finished a commit which began after this call did.
// The first try goes on meanwhile, and the first to succeed counts. Calls are idempotent,
// so the two make one backup. When all nodes are slow, no call is repeated and no second node is dialled.

const (
	// A call is late once it has outlasted the promise by leastWait, and has taken lateHandshakes times as long as connecting.
	leastWait      = 400 * time.Millisecond
	lateHandshakes = 4
	// The question to its node is given leastAnswerWait, or half of the wait so far.
	leastAnswerWait = 200 * time.Millisecond
	// A node that promises over longestMove is short of something too, and may share that with the first. A second try would only add to it.
	longestMove = 4 * time.Second
	// choiceLife is how long a promise, and the choice of a node by it, hold.
	choiceLife = 10 * time.Second
	// mostLentBytes bounds a request that is repeated if it lends its bytes, which a try that has been given up may still read.
	mostLentBytes = 128 << 10
)

// choice is the last promise that the client went by.
type choice struct {
	node vault.NodeID // 0 unless the client was sent there
	wait time.Duration
	made time.Time
}

// HearPromises takes the word of the node at which a backup has just begun. One of an earlier release gives none.
func (c *Cluster) HearPromises(told *api.Promises) {
	if quicker := told.GetQuicker(); quicker != nil {
		c.choose(quicker)
	} else if told.GetOwn() != nil {
		next := choice{wait: time.Duration(told.Own.Wait), made: time.Now()}
		if told.Unsure { // then the promise is no reason to be patient
			next.wait = 0
		}
		if old := c.chosen(); old.node == vault.NodeID(told.Own.Node) {
			next.node, next.made = old.node, old.made
		}
		c.choice.Store(&next)
	}
}

func (c *Cluster) choose(p *api.Promise) {
	c.choice.Store(&choice{vault.NodeID(p.Node), time.Duration(p.Wait), time.Now()})
}

func (c *Cluster) chosen() choice {
	if last := c.choice.Load(); last != nil && time.Since(last.made) < choiceLife {
		return *last
	}
	return choice{}
}

func (r Route) isAtEntry() bool { return r.entry && r.lane == 0 && !r.aside }

// chosenFirst moves the node that the client was sent to ahead, unless that has failed it.
func (r Route) chosenFirst(nodes []*site.Node) {
	c := r.cluster
	if id := c.chosen().node; id != 0 && r.isAtEntry() && !c.health.Has(id, site.Failed) && !c.outOfReach(id) {
		moveFirst(nodes, func(n *site.Node) bool { return n.NodeID() == id })
	}
}

// mover is the way to an entry node that leaves it if it falls far behind.
type mover struct {
	route Route
	node  *site.Node
	late  time.Duration
}

// moving returns the way to a node that took so long to connect to.
func (r Route) moving(node *site.Node, connecting time.Duration) wire.Caller {
	return mover{r, node, max(r.cluster.chosen().wait+leastWait, lateHandshakes*connecting)}
}

func (m mover) at(node *site.Node) wire.Caller {
	return m.route.cluster.pool.At(node.Address, node.NodeID())
}

// Call implements wire.Caller.
func (m mover) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	if _, lends := request.(wire.Lender); lends && request.SizeVT() > mostLentBytes {
		return m.at(m.node).Call(ctx, method, request, reply)
	}
	began := time.Now()
	racing, endRace := context.WithCancel(ctx)
	defer endRace()
	var second struct {
		reply wire.Message // nil unless the call was repeated
		err   error
	}
	looking, stopLooking := context.WithCancel(racing)
	defer stopLooking()
	done := make(chan struct{})
	timer := time.AfterFunc(m.late, func() {
		defer close(done)
		node, promise := m.awaitQuicker(looking, began)
		if node == nil {
			return
		}
		second.reply = reflect.New(reflect.TypeOf(reply).Elem()).Interface().(wire.Message)
		if second.err = m.at(node).Call(racing, method, request, second.reply); second.err == nil {
			m.route.cluster.choose(promise)
			endRace()
		}
	})
	err := m.at(m.node).Call(racing, method, request, reply)
	if timer.Stop() {
		return err
	}
	if stopLooking(); err == nil {
		endRace()
	}
	switch <-done; {
	case err == nil || second.reply == nil:
		return err
	case second.err == nil:
		return copyReply(reply, second.reply)
	case vault.KindOf(second.err) == vault.Unknown: // that outweighs any refusal of the first
		return second.err
	}
	return err
}

func copyReply(to, from wire.Message) error {
	raw := make([]byte, from.SizeVT())
	if _, err := from.MarshalToSizedBufferVT(raw); err != nil {
		return vault.Rekind(vault.Unknown, err)
	}
	return to.UnmarshalVTUnsafe(raw)
}

// awaitQuicker returns a node that has overtaken the call, or nil once ctx has ended. It asks ever more seldom.
func (m mover) awaitQuicker(ctx context.Context, began time.Time) (*site.Node, *api.Promise) {
	c, others := m.route.cluster, m.otherEntries()
	for turn := 0; ; {
		told, err := m.ask(ctx, m.node, began)
		if err != nil && !vault.Transient(err) { // it is of an earlier release
			return nil, nil
		}
		promise := told.GetQuicker()
		if promise == nil && (err != nil || told.OutOfTouch) && len(others) > 0 && ctx.Err() == nil {
			asked := time.Now()
			if told, err = m.ask(ctx, others[turn%len(others)], began); err == nil && told.Own != nil {
				promise = told.Own
				promise.Wait += int64(time.Since(asked))
			}
			turn++
		}
		waited := time.Since(began)
		hasOvertaken := promise.GetProofAge() > 0 && time.Duration(promise.ProofAge) < waited
		if hasOvertaken && promise.IsFarUnder(waited) && time.Duration(promise.Wait) < longestMove {
			node := c.Map().Node(vault.NodeID(promise.Node))
			if node != nil && node.Site == m.node.Site && node.Cell == m.node.Cell && !c.outOfReach(node.NodeID()) {
				return node, promise
			}
		}
		if !pace.Sleep(ctx, waited/4) {
			return nil, nil
		}
	}
}

func (m mover) ask(ctx context.Context, node *site.Node, began time.Time) (*api.Promises, error) {
	ctx, cancel := context.WithTimeout(ctx, max(leastAnswerWait, time.Since(began)/2))
	defer cancel()
	return api.AskPromise.Call(ctx, m.at(node), &api.PromiseRequest{Waited: int64(time.Since(began))})
}

// otherEntries returns the entry nodes on other hosts, in turn from the one after this.
func (m mover) otherEntries() []*site.Node {
	c := m.route.cluster
	entries := api.EntriesAmong(c.Map().Members(m.node.SiteID(), m.node.CellID()))
	after := 1 + slices.IndexFunc(entries, func(n *site.Node) bool { return n.Id == m.node.Id })
	return slices.DeleteFunc(slices.Concat(entries[after:], entries[:after]), func(n *site.Node) bool {
		return n.Host() == m.node.Host() || c.outOfReach(n.NodeID())
	})
}
