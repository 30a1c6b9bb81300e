package site

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// In a wide cluster, requests for many cells go from a gateway to its cell's front, from there to
// one router, and on from that. So they share messages, and no node dials every cell but the router.
// Fronts and routers hold nothing, and the next node stands in for a dead one.

// Ordinal returns this node's place in its cell, of which 0 is the front's, or -1 once it has left.
func Ordinal(p Peers) int {
	return slices.IndexFunc(p.Members(), func(n *Node) bool { return n.Id == p.Self().Id })
}

// Front reaches the front of this node's cell, or of its twin.
func Front(p Peers, at vault.Site) wire.Caller {
	return inTurn(p, p.Map().Members(at, p.Self().CellID()), 0)
}

// Router reaches a site's router of the given number. Each is in a cell of its own.
func Router(p Peers, at vault.Site, number int) wire.Caller {
	const spareCells = 2
	m := p.Map()
	var cells []wire.Caller // a whole cell counts as one failure
	for i := range 1 + spareCells {
		// From the middle, since the first member is the cell's front and the last its index hub.
		members := m.Members(at, vault.CellID((number+1+i)%len(m.Cells)))
		cells = append(cells, inTurn(p, members, len(members)/2))
	}
	return wire.Failover(cells...)
}

func inTurn(p Peers, nodes []*Node, first int) wire.Caller {
	callers := make([]wire.Caller, len(nodes))
	for i := range callers {
		callers[i] = p.Node(nodes[(first+i)%len(nodes)].NodeID())
	}
	return wire.Failover(callers...)
}
