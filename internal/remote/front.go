package remote

import (
	"crypto/sha256"
	"math"
)

// A cell's fronts are its first few nodes. Small backups meet there, and so share messages and
// disk writes. Each gateway says how many the cell's load calls for, and a source remembers
// that for its next backup.

// everyNode is a count of fronts that spreads backups over the whole cell.
const everyNode = math.MaxUint8

// Together returns a route whose lane 0 starts at one of the fronts that the source last heard of.
// If it has heard of none, that is any node, or the first in a wide cluster.
func (r Route) Together(source string) Route {
	if kept := r.cluster.cache.Get(r.cluster.frontsKey(source)); len(kept) == 1 {
		r.fronts = int(kept[0])
		return r
	}
	return r.Gathered()
}

// Gathered returns a route whose lane 0 starts at the cell's first node in a wide cluster.
func (r Route) Gathered() Route {
	if r.cluster.Map().Wide() {
		r.fronts = 1
	}
	return r
}

// start returns where in a cell's list of nodes the route begins.
func (r Route) start(nodes int) int {
	if r.lane == 0 && r.fronts > 0 {
		return r.cluster.spread % min(r.fronts, nodes)
	}
	return (r.cluster.spread + r.lane) % nodes
}

func (c *Cluster) frontsKey(source string) [32]byte {
	return sha256.Sum256(append(append([]byte("fronts v1 "), c.first.ClusterId...), source...))
}

// NoteFronts remembers a gateway's count of fronts. A source whose backups are not small gains nothing from them.
func (c *Cluster) NoteFronts(source string, fronts uint32, small bool) {
	if !small {
		fronts = everyNode
	}
	c.cache.Put(c.frontsKey(source), []byte{byte(min(fronts, everyNode))})
}
