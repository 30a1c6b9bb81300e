package remote

import (
	"context"
	"errors"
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
	// A request of over mostSmallBytes may be late for the client's own link, so it moves only if its node says that it should.
	mostSmallBytes = 128 << 10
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

// errMoved ends a try at an entry node that is far behind.
var errMoved = errors.New("another node is far quicker")

// mover is the way to an entry node that leaves it if it falls far behind.
type mover struct {
	route            Route
	node             *site.Node
	late, connecting time.Duration
}

// moving returns the way to a node that took so long to connect to.
func (r Route) moving(node *site.Node, connecting time.Duration) wire.Caller {
	promise := r.cluster.chosen().wait
	late := promise + leastWait
	if r.waited != nil {
		late = min(late, max(promise+late-time.Duration(r.waited.Load()), leastAnswerWait))
	}
	return mover{r, node, max(late, lateHandshakes*connecting), connecting}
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
		if promise := m.awaitQuicker(ctx, began, small); promise != nil {
			m.route.cluster.choose(promise)
			leave(errMoved)
		}
	})
	defer timer.Stop()
	err := m.at(m.node).Call(ctx, method, request, reply)
	if m.route.waited != nil {
		m.route.waited.Add(int64(time.Since(began)))
	}
	if vault.Transient(err) && errors.Is(context.Cause(ctx), errMoved) {
		return vault.Errorf(vault.KindOf(err), "left %s: %w", m.node.Name, errMoved)
	}
	return err
}

// awaitQuicker returns the promise of a node that is worth moving to, or nil once ctx has ended. It asks ever more seldom.
func (m mover) awaitQuicker(ctx context.Context, began time.Time, small bool) *api.Promise {
	c, others := m.route.cluster, m.otherEntries()
	for turn := 0; ; {
		told, err := m.ask(ctx, m.node, began)
		if err != nil && !vault.Transient(err) { // it is of an earlier release
			return nil
		}
		promise := told.GetQuicker()
		if small && promise == nil && (err != nil || told.OutOfTouch) {
			for tried := 0; tried < len(others) && promise == nil && ctx.Err() == nil; tried, turn = tried+1, turn+1 {
				asked := time.Now()
				if told, _ = m.ask(ctx, others[turn%len(others)], began); told.GetOwn() != nil {
					promise = told.Own
					promise.Wait += int64(time.Since(asked))
				}
			}
		}
		waited := time.Since(began)
		proven := promise.GetProofAge() > 0 && time.Duration(promise.ProofAge) < waited+proofLead
		if proven && promise.IsFarUnder(waited) && time.Duration(promise.Wait) < longestMove {
			node := c.Map().Node(vault.NodeID(promise.Node))
			if node != nil && node.Site == m.node.Site && node.Cell == m.node.Cell && !c.outOfReach(node.NodeID()) {
				return promise
			}
		}
		if !pace.Sleep(ctx, max(waited, leastWait)/4) {
			return nil
		}
	}
}

func (m mover) ask(ctx context.Context, node *site.Node, began time.Time) (*api.Promises, error) {
	ctx, cancel := context.WithTimeout(ctx, max(leastAnswerWait, m.connecting, time.Since(began)/4))
	defer cancel()
	return api.AskPromise.Call(ctx, m.at(node), &api.PromiseRequest{Waited: int64(time.Since(began) + proofLead)})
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
