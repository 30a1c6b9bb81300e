package remote

import (
	"context"
	"errors"
	"fmt"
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
// A call that outlasts the promise asks again. It moves to another node once that promises under half of the wait
// so far, and has lately finished a commit. The first try is cancelled, so that its node drops it and the two do not both
// store its chunks. Calls are idempotent, so they make one backup at most. When all nodes are slow, no call moves.
//
// A late call at any node also leaves once that node says that it is demoted. One that ends in time is let finish.

const (
	// A call is late once it has outlasted the promise by leastWait, or all of the backup's calls together twice the promise.
	// It must also have taken lateHandshakes times as long as connecting.
	leastWait      = 400 * time.Millisecond
	lateHandshakes = 2
	// A question is given leastAnswerWait, as long as connecting took, or a quarter of the wait so far.
	leastAnswerWait = 200 * time.Millisecond
	// A node that promises over longestMove is short of something too, and may share that with the first. A second try would only add to it.
	longestMove = 4 * time.Second
	// choiceLife is how long a promise, and the choice of a node by it, hold.
	choiceLife = 10 * time.Second
	// A request of over mostSmallBytes may be late for the client's own link, so another node's promise does not move it.
	mostSmallBytes = 128 << 10
	// From longStall on, each pause between two questions doubles the wait.
	longStall = 2 * time.Second
	// A commit proves a node's pace if it began at most proofLead before the late call, which may be the night's last.
	proofLead = 2 * time.Second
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

// errMoved ends a try at a node that is far behind.
var errMoved = fmt.Errorf("%w, which is far slower than the others", wire.ErrLeft)

// mover is the way to a node that leaves it if it falls far behind.
type mover struct {
	route            Route
	node             *site.Node
	late, connecting time.Duration
}

// moving returns the way to a node that took so long to connect to.
func (r Route) moving(node *site.Node, connecting time.Duration) wire.Caller {
	if !r.isAtEntry() {
		return r.cluster.leavingIfDemoted(node)
	}
	promise := r.cluster.chosen().wait
	late := promise + leastWait
	if r.waited != nil {
		late = min(late, max(promise+late-time.Duration(r.waited.Load()), leastAnswerWait))
	}
	return mover{r, node, max(late, lateHandshakes*connecting), connecting}
}

// leavingIfDemoted returns the way to a node that has promised nothing, such as one that takes a large backup's data.
func (c *Cluster) leavingIfDemoted(node *site.Node) wire.Caller {
	return mover{route: Route{cluster: c}, node: node, late: leastWait}
}

func (m mover) at(node *site.Node) wire.Caller {
	return m.route.cluster.pool.At(node.Address, node.NodeID())
}

// Call implements wire.Caller.
func (m mover) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	began, small := time.Now(), request.SizeVT() <= mostSmallBytes
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	timer := time.AfterFunc(m.late, func() {
		if m.awaitBetter(ctx, began, small) {
			leave(errMoved)
		}
	})
	defer timer.Stop()
	err := m.at(m.node).Call(ctx, method, request, reply)
	if waited := m.route.waited; waited != nil && err == nil {
		waited.Add(int64(min(time.Since(began), m.late))) // beyond that it has asked already
	} else if waited != nil { // the next node is not to blame
		waited.Store(0)
	}
	if vault.Transient(err) && errors.Is(context.Cause(ctx), errMoved) {
		return vault.Errorf(vault.KindOf(err), "%s: %w", m.node.Name, errMoved)
	}
	return err
}

// awaitBetter reports true once the call should leave, and false if ctx ends first. It asks ever more seldom.
func (m mover) awaitBetter(ctx context.Context, began time.Time, small bool) bool {
	for others := m.otherEntries(); ; {
		told, err := m.ask(ctx, m.node, began)
		if err != nil && !vault.Transient(err) { // it is of an earlier release
			return false
		}
		if wire.Slow(m.at(m.node)) {
			return true
		}
		if m.route.isAtEntry() {
			promise := told.GetQuicker()
			if promise == nil && (err != nil || told.OutOfTouch) {
				other := m.askInTurn(ctx, others, began)
				if slices.Contains(other.GetDemoted(), m.node.Id) { // its own word of that may never get through
					return true
				} else if small {
					promise = other.GetOwn()
				}
			}
			if m.isWorthMoving(promise, time.Since(began)) {
				m.route.cluster.choose(promise)
				return true
			}
		}
		if !pace.Sleep(ctx, pauseAfter(time.Since(began), told)) {
			return false
		}
	}
}

// pauseAfter returns the time until the next question. They come often only while a move could keep the stall short.
func pauseAfter(waited time.Duration, told *api.Promises) time.Duration {
	if wait := time.Duration(told.GetOwn().GetWait()); wait >= longStall/2 && told.Quicker == nil && !told.Unsure && !told.OutOfTouch {
		return max(wait, waited) // it has compared itself, so all are slow
	}
	return max(leastWait/4, time.Duration(float64(waited)*min(float64(waited)/float64(longStall), 1)))
}

// askInTurn returns the answer of the first node that does not refuse, or nil. Each that it asks goes to the back.
func (m mover) askInTurn(ctx context.Context, nodes []*site.Node, began time.Time) *api.Promises {
	for range nodes {
		node, asked := nodes[0], time.Now()
		nodes[copy(nodes, nodes[1:])] = node
		told, err := m.ask(ctx, node, began)
		if told.GetOwn() != nil {
			told.Own.Wait += int64(time.Since(asked))
			return told
		} else if errors.Is(err, context.DeadlineExceeded) { // in a flood, more handshakes would not help
			break
		}
	}
	return nil
}

func (m mover) isWorthMoving(to *api.Promise, waited time.Duration) bool {
	proven := to.GetProofAge() > 0 && time.Duration(to.ProofAge) < waited+proofLead
	if !proven || !to.IsFarUnder(waited) || time.Duration(to.Wait) >= longestMove {
		return false
	}
	c := m.route.cluster
	node := c.Map().Node(vault.NodeID(to.Node))
	return node != nil && node.Site == m.node.Site && node.Cell == m.node.Cell && !c.outOfReach(node.NodeID())
}

func (m mover) ask(ctx context.Context, node *site.Node, began time.Time) (*api.Promises, error) {
	wait := max(leastAnswerWait, m.connecting, time.Since(began)/4, m.route.cluster.pool.Slack())
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return api.AskPromise.Call(ctx, m.at(node), &api.PromiseRequest{Waited: int64(time.Since(began) + proofLead)})
}

// otherEntries returns the entry nodes on other hosts, in turn from the one after this.
func (m mover) otherEntries() []*site.Node {
	c := m.route.cluster
	entries := c.Map().Lineup(m.node.SiteID(), m.node.CellID()).Entries()
	after := 1 + slices.IndexFunc(entries, func(n *site.Node) bool { return n.Id == m.node.Id })
	return slices.DeleteFunc(slices.Concat(entries[after:], entries[:after]), func(n *site.Node) bool {
		return n.Host() == m.node.Host() || c.outOfReach(n.NodeID())
	})
}
