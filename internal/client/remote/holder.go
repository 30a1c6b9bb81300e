package remote

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Holder returns a way to one node, for the shards that it has. It is nil if the node is unknown, is down or out of reach, or has lately failed or lagged.
func (r Route) Holder(id vault.NodeID) wire.Caller {
	c := r.cluster
	node := c.Map().Node(id)
	if node == nil || c.health.Has(id, site.Failed) || c.health.Has(id, site.Lagging) || c.outOfReach(id) {
		return nil
	}
	if to := c.pool.At(node.Address, id); !to.Down() {
		return to
	}
	return nil
}

// NoteLagging has Holder pass a node over for a while.
func (r Route) NoteLagging(id vault.NodeID) { r.cluster.health.Note(id, site.Lagging) }
