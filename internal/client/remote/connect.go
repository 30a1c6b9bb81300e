package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// hedgeAfter is how long a silent node is waited for before others are dialled too.
	hedgeAfter = 400 * time.Millisecond
	// On a slow path it is longer, so that slackHedges of them fill the silence which the path explains.
	slackHedges = 4
	// A hedge that comes lateHedge late is left out: this process is short of CPU, and the answer may be here unread.
	lateHedge = 100 * time.Millisecond
	// A node that has answered within trustFor is called without a race.
	trustFor = 30 * time.Second
	// A client that is queuing dials one more node at the hedges 2, 4 and 8, and then at every eighth.
	slowestHedge = 8
)

// connect returns the first of the nodes to complete a connection. It dials the next
// when one fails, and twice as many whenever all those being dialled stay silent.
//
// One that is queuing is among thousands. If a stall made each dial every node, the handshakes
// would outlast it. So it adds nodes ever more slowly, and takes a mute one that has answered after all.
func (c *Cluster) connect(ctx context.Context, nodes []*site.Node, queuing bool) (*site.Node, error) {
	if len(nodes) == 0 {
		return nil, vault.Errorf(vault.Unavailable, "the cluster's map lists no node to ask")
	}
	if first := c.pool.At(nodes[0].Address, nodes[0].NodeID()); first.HeardWithin(trustFor) && !first.Down() {
		return nodes[0], nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(wire.ErrNotNeeded)
	type outcome struct {
		index int
		err   error
	}
	outcomes := make(chan outcome, len(nodes))
	dialled, open := 0, c.pool.Connect
	if queuing {
		open = c.pool.Queue
	}
	dial := func(count int) {
		if dialled == 1 { // the first choice has failed or is late
			nodes = c.notedFirst(nodes, dialled)
		}
		for end := min(dialled+count, len(nodes)); dialled < end; dialled++ {
			go func(i int, node *site.Node) { outcomes <- outcome{i, open(ctx, node.Address, node.NodeID())} }(dialled, nodes[dialled])
		}
	}
	hedge := time.NewTicker(max(hedgeAfter, c.pool.Slack()/slackHedges))
	defer hedge.Stop()
	var failure error
	dial(1)
	var mute []*site.Node
	stalled := false
	for failed, hedges := 0, 0; failed < len(nodes); {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case due := <-hedge.C:
			late := c.pool.Lateness().Woke(due) >= lateHedge
			stalled = stalled || time.Since(due) >= wire.DefaultPatience
			if at := slices.IndexFunc(mute, func(n *site.Node) bool { return !c.pool.At(n.Address, n.NodeID()).Down() }); at >= 0 {
				return mute[at], nil
			}
			if late || len(outcomes) > 0 {
				continue
			}
			if hedges++; !queuing || hedges == 1 {
				dial(dialled + 1)
			} else if hedges%slowestHedge == 0 || slowestHedge%hedges == 0 {
				dial(1)
			}
		case result := <-outcomes:
			if result.err == nil {
				c.passOver(nodes[:result.index], nodes[result.index])
				return nodes[result.index], nil
			}
			if ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			if failed++; weight(result.err) > weight(failure) {
				failure = result.err
			}
			if queuing && wire.Mute(result.err) && hedges > 0 {
				mute = append(mute, nodes[result.index])
			} else {
				dial(1)
			}
		}
	}
	if stalled {
		failure = stalledError{failure}
	}
	return nil, fmt.Errorf("no node of the cluster can be used: %w", failure)
}

// passOver remembers that the winner connected before the nodes that were ahead of it.
func (c *Cluster) passOver(ahead []*site.Node, winner *site.Node) {
	for _, node := range ahead {
		c.noteFailure(node)
	}
	if len(ahead) > 0 && ahead[0].Site != winner.Site {
		c.preferOther(ahead[0].SiteID())
	}
	c.noteReached(winner.SiteID())
}

// stalledError is a silence that proves nothing, because this process was hardly running.
type stalledError struct{ error }

func (e stalledError) Unwrap() error { return e.error }

// maybeOverload reports whether a failure may come of a flood, with all nodes at work.
func maybeOverload(err error) bool {
	_, stalled := errors.AsType[stalledError](err)
	return stalled || wire.Mute(err)
}

// weight ranks failures to connect by how much they say. A refusal settles the matter,
// and one node that is there but behind outweighs any number that are not there.
func weight(err error) int {
	switch {
	case err == nil:
		return 0
	case !vault.Transient(err):
		return 4
	case wire.Mute(err):
		return 3
	case vault.KindOf(err) == vault.Busy || wire.Stranger(err):
		return 2
	}
	return 1
}

// heardWithin reports whether any of the nodes gave a sign of life in the last d.
func (c *Cluster) heardWithin(nodes []*site.Node, d time.Duration) bool {
	return slices.ContainsFunc(nodes, func(n *site.Node) bool { return c.pool.At(n.Address, n.NodeID()).HeardWithin(d) })
}
