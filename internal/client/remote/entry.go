package remote

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A few of a cell's nodes take its small backups: the fewer share them, the larger every group is. They follow
// the first node, which tends to lead. If they share a host there is one, since more would bring no more cores.
//
// A source begins with entryNodes of them to choose from, and then follows their load. A crowded one doubles its
// choice. It drops one once all have had room for roomySpan, which spans a weekly peak.
const (
	entryNodes = api.EntryNodes
	roomySpan  = 8 * 24 * time.Hour
)

const (
	largePurpose  = "large source v1 "
	choicePurpose = "entry nodes v1 "
)

// Together returns a route whose lane 0 starts at one of the cell's entry nodes, unless the source is large.
func (r Route) Together(source string) Route {
	r.entry, r.entries = !r.cluster.IsLarge(source), r.cluster.choiceOf(source).nodes
	r.waited = new(atomic.Int64)
	return r
}

// ExpectRush is called as a small backup begins. Its first call changes nothing, so haste costs little even if there is none.
func (c *Cluster) ExpectRush() { c.pool.ExpectRush() }

// HearLoad takes the word of the node at which a small backup has just begun, for the rest of that backup.
// Haste gains little where the node has promised a long wait, and such a node is often silent for a moment.
func (c *Cluster) HearLoad(load api.EntryLoad) {
	if load == api.EntryLoad_ENTRY_ROOMY || c.chosen().wait > wire.DefaultPatience {
		c.pool.ExpectNoRush()
	} else {
		c.pool.ExpectRush()
	}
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

// Usual returns a route that starts at the same node for a source each time, and spreads sources over all nodes.
func (r Route) Usual(source string) Route {
	r.entry, r.offset = false, int(crc32.ChecksumIEEE([]byte(source))>>1)-r.cluster.spread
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
	if nodes[1].Host() == nodes[min(entryNodes, len(nodes)-1)].Host() {
		return 1
	}
	return 1 + r.cluster.spread%min(cmp.Or(r.entries, entryNodes), len(nodes)-1)
}

// entryChoice is how many entry nodes a source chooses from, and since when they have had room, if they have.
type entryChoice struct {
	nodes      int
	roomySince int64 // Unix seconds
}

func (c *Cluster) choiceOf(source string) entryChoice {
	raw := c.cache.Get(c.cacheKey(choicePurpose, source))
	if len(raw) < 1+8 || raw[0] == 0 {
		return entryChoice{nodes: entryNodes}
	}
	return entryChoice{int(raw[0]), int64(binary.BigEndian.Uint64(raw[1:]))}
}

// NoteLoad takes the word of the node at which a source's backup began. Call it before NoteSize.
func (c *Cluster) NoteLoad(source string, load api.EntryLoad, now time.Time) {
	if c.IsLarge(source) { // that was no entry node
		return
	}
	old := c.choiceOf(source)
	next := entryChoice{nodes: old.nodes}
	switch roomyFor := now.Sub(time.Unix(old.roomySince, 0)); {
	case load == api.EntryLoad_ENTRY_CROWDED:
		next.nodes = min(2*old.nodes, 2*entryNodes)
	case load != api.EntryLoad_ENTRY_ROOMY:
	case old.roomySince == 0 || roomyFor < 0:
		next.roomySince = now.Unix()
	case roomyFor >= roomySpan && old.nodes > 1:
		next = entryChoice{nodes: old.nodes - 1, roomySince: now.Unix()}
	default:
		next = old
	}
	if next != old {
		raw := binary.BigEndian.AppendUint64([]byte{byte(next.nodes)}, uint64(next.roomySince))
		c.cache.Put(c.cacheKey(choicePurpose, source), raw)
	}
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
