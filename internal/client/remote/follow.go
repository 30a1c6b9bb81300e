package remote

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// followEvery is how often a long job asks for new nodes. Once all that it knows have been replaced, none can tell it.
const followEvery = 5 * time.Second

// FollowNodes learns of new nodes until ctx ends. It asks the node that the route's calls go to, and a client's jobs share the work.
func (r Route) FollowNodes(ctx context.Context) {
	c := r.cluster
	for pace.Sleep(ctx, followEvery) && !c.closed.Load() {
		if c.following.CompareAndSwap(false, true) {
			for live := true; live && !c.closed.Load(); live = pace.Sleep(ctx, followEvery) {
				r.askForNodes(ctx)
			}
			c.following.Store(false)
		}
	}
}

// askForNodes leaves failures to the job's own calls.
func (r Route) askForNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ElectionPatience)
	defer cancel()
	c, known := r.cluster, r.cluster.Map()
	node, err := c.connect(ctx, r.candidates(known), true)
	if err != nil {
		_ = c.askAround(ctx, r.candidates(known)) // they may all have been replaced
		return
	}
	reply, err := api.GetMap.Call(ctx, c.pool.At(node.Address, node.NodeID()), &api.GetMapRequest{NextNode: uint32(known.NextNode())})
	if err == nil && reply.Map != nil {
		c.Learn(reply.Map)
	}
}
