package peers

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// cellCaller reaches any member of another cell, or of the twin.
type cellCaller struct {
	peers   *Peers
	ids     []uint32
	callers []wire.Caller
}

// newCellCaller takes the members in the order in which they are tried.
func (p *Peers) newCellCaller(members []*site.Node) wire.Caller {
	c := &cellCaller{peers: p}
	for _, member := range members {
		c.ids, c.callers = append(c.ids, member.Id), append(c.callers, p.Node(member.NodeID()))
	}
	return c
}

func (c *cellCaller) Down() bool { return wire.Down(wire.Failover(c.callers...)) }

func (c *cellCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	callers, first := c.callers, 0
	if leader := slices.Index(c.ids, c.peers.health.TwinLeader.Load()); leader > 0 && method.Is(wire.LeaderFirst) {
		callers, first = slices.Concat(callers[leader:leader+1], callers[:leader], callers[leader+1:]), leader
	}
	if len(callers) > 1 {
		defer c.peers.passOverIfFrozen(vault.NodeID(c.ids[first]), callers[1])()
	}
	return wire.Failover(callers...).Call(ctx, method, request, reply)
}
