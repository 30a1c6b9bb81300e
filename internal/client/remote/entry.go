package remote

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A few of a cell's nodes take its small backups: the fewer share them, the larger every group is. They follow
// the first node, which tends to lead. If they share a host there is one, since more would bring no more cores.
const entryNodes = 4

const largePurpose = "large source v1 "

// Together returns a route whose lane 0 starts at one of the cell's entry nodes, unless the source is large.
func (r Route) Together(source string) Route {
	r.entry = !r.cluster.IsLarge(source)
	return r
}

// Gathered returns a route whose lane 0 starts at one of the cell's entry nodes.
func (r Route) Gathered() Route {
	r.entry = true
	return r
}

// Scattered returns a route whose lanes start at a random node, for a client that runs many jobs at once.
func (r Route) Scattered() Route {
	r.entry, r.offset = false, rand.N(math.MaxInt16)
	return r
}

// Aside returns a route that starts at another node than this one does, and not at an entry node if this one does.
func (r Route) Aside() Route {
	r.aside = true
	return r
}

// start returns where in a cell's list of nodes the route begins.
func (r Route) start(nodes []*site.Node) int {
	if r.aside {
		r.aside = false
		return (r.start(nodes) + entryNodes) % len(nodes)
	}
	if r.lane > 0 || !r.entry || len(nodes) == 1 {
		return (r.cluster.spread + r.offset + r.lane) % len(nodes)
	}
	count := min(entryNodes, len(nodes)-1)
	if nodes[1].Host() == nodes[count].Host() {
		return 1
	}
	return 1 + r.cluster.spread%count
}

func (c *Cluster) cacheKey(purpose, of string) [32]byte {
	return sha256.Sum256(append(append([]byte(purpose), c.first.ClusterId...), of...))
}

// IsLarge reports what NoteSize last heard of a source.
func (c *Cluster) IsLarge(source string) bool {
	return len(c.cache.Get(c.cacheKey(largePurpose, source))) > 0
}

// NoteSize remembers a source whose backups are large, and so gain nothing from entry nodes.
func (c *Cluster) NoteSize(source string, large bool) {
	if large {
		c.cache.Put(c.cacheKey(largePurpose, source), []byte{1})
	} else if c.IsLarge(source) {
		c.cache.Put(c.cacheKey(largePurpose, source), []byte{})
	}
}
