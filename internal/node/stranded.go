package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// A node is stranded if it has no way to the twin, while a cellmate has. It is alive, so Raft would leave it
// the leader and callers would keep coming. It turns away what needs the twin, hands the leadership on, and says so.

const (
	// wayOutPatience bounds one try at the twin, and is the time between two checks.
	wayOutPatience = 2 * time.Second
	// strandedGrace outlasts the time by which nodes differ in noticing that the link between the sites has failed or mended.
	strandedGrace = 5 * time.Second
)

var tryTwinCall = wire.NewMethod[api.Empty, api.Empty]("node.try-twin", vault.RoleNode, wire.AnyStage)

func (n *node) watchTheWayOut() {
	twin.Hail.Handle(n.server, func(context.Context, *vault.Identity, *api.Empty) (*api.Empty, error) { return new(api.Empty), nil })
	tryTwinCall.Handle(n.server, func(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
		return new(api.Empty), n.tryTwin(ctx)
	})
	n.reporters = append(n.reporters, func(report *api.NodeReport) {
		if n.strandedFor() > strandedGrace {
			report.Problems = append(report.Problems, "It cannot reach the other site, although others of its cell can.")
		}
	})
	n.jobs = append(n.jobs, func(ctx context.Context) error {
		for pace.Tick(ctx, wayOutPatience) {
			if !n.twinIsDown() { // a leader calls the twin every few seconds, and so comes to know
				n.stranded.Store(nil)
			} else if heirs := n.checkStranded(ctx); n.strandedFor() > strandedGrace {
				n.cell.HandOver(heirs)
			}
		}
		return nil
	})
}

func (n *node) twinIsDown() bool { return wire.Down(site.Twin(n.peers)) }

// strandedFor returns 0 for a node that is not stranded.
func (n *node) strandedFor() time.Duration {
	if since := n.stranded.Load(); since != nil && n.twinIsDown() {
		return max(time.Since(*since), 1)
	}
	return 0
}

func (n *node) tryTwin(ctx context.Context) error {
	if n.twinIsDown() {
		return vault.Errorf(vault.Unavailable, "the other site does not answer")
	}
	ctx, cancel := context.WithTimeout(ctx, wayOutPatience)
	defer cancel()
	_, err := twin.Hail.Call(ctx, site.Twin(n.peers), new(api.Empty))
	return err
}

// checkStranded returns the cellmates that reach the twin, if this node does not.
func (n *node) checkStranded(ctx context.Context) (reaching []vault.NodeID) {
	asking, cancel := context.WithTimeout(ctx, 2*wayOutPatience)
	defer cancel()
	var (
		all sync.WaitGroup
		mu  sync.Mutex // guards reaching
	)
	for _, member := range n.peers.Members() {
		all.Go(func() {
			if _, err := tryTwinCall.Call(asking, n.peers.Node(member.NodeID()), new(api.Empty)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				reaching = append(reaching, member.NodeID())
			}
		})
	}
	if all.Wait(); len(reaching) == 0 || slices.Contains(reaching, n.identity.Node) {
		n.stranded.Store(nil)
		return nil
	}
	n.stranded.CompareAndSwap(nil, new(time.Now()))
	return reaching
}
