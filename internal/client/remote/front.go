package remote

import (
	"crypto/sha256"
	"math"
	"strconv"
)

// A cell's fronts are its first few nodes. Small backups meet there, and so share messages and
// disk writes. Each gateway says how many the cell's load calls for, and a client's cache
// keeps that for the next backup of any source.

// everyNode is a count of fronts that spreads backups over the whole cell.
const everyNode = math.MaxUint8

// manyFronts or more leave out the first node. It tends to lead, and a cell that needs so many is as fast as its leader.
const manyFronts = 4

const largePurpose = "large source v1 "

// Together returns a route whose lane 0 starts at one of the fronts that were last heard of.
// If none were, that is any node, or the first in a wide cluster.
func (r Route) Together(source string) Route {
	if r.cluster.isLarge(source) {
		r.fronts = everyNode
	} else if kept := r.cluster.cache.Get(r.frontsKey()); len(kept) == 1 {
		r.fronts = int(kept[0])
	} else {
		return r.Gathered()
	}
	return r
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
	if r.lane == 0 && r.fronts >= manyFronts && r.fronts != everyNode && nodes > 1 {
		return 1 + r.cluster.spread%min(r.fronts, nodes-1)
	} else if r.lane == 0 && r.fronts > 0 {
		return r.cluster.spread % min(r.fronts, nodes)
	}
	return (r.cluster.spread + r.lane) % nodes
}

func (r Route) frontsKey() [32]byte {
	return r.cluster.cacheKey("cell's fronts v1 ", strconv.Itoa(int(r.cell)))
}

func (c *Cluster) cacheKey(purpose, of string) [32]byte {
	return sha256.Sum256(append(append([]byte(purpose), c.first.ClusterId...), of...))
}

// NoteFronts remembers a gateway's count of its cell's fronts.
func (r Route) NoteFronts(fronts uint32) {
	r.cluster.cache.Put(r.frontsKey(), []byte{byte(min(fronts, everyNode))})
}

func (c *Cluster) isLarge(source string) bool {
	return len(c.cache.Get(c.cacheKey(largePurpose, source))) > 0
}

// NoteSize remembers a source whose backups are large, and so gain nothing from fronts.
func (c *Cluster) NoteSize(source string, large bool) {
	if large {
		c.cache.Put(c.cacheKey(largePurpose, source), []byte{1})
	} else if c.isLarge(source) {
		c.cache.Put(c.cacheKey(largePurpose, source), []byte{})
	}
}
