package remote

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A small backup starts at one of its cell's entry nodes: see site.Lineup. If they share a host only the first
// is used, since more would bring no more cores.
//
// A source chooses from all of them at first, and then follows their load, in quarters of their number. A crowded
// one doubles its choice. It drops a quarter once all have had room for roomySpan, which spans a weekly peak.
const (
	allQuarters = 4
	roomySpan   = 8 * 24 * time.Hour
)

const (
	largePurpose  = "large source v1 "
	choicePurpose = "entry nodes v1 "
)

// Together returns a route whose lane 0 starts at one of the cell's entry nodes, unless the source is large.
func (r Route) Together(source string) Route {
	r.entry, r.quarters = !r.cluster.IsLarge(source), r.cluster.choiceOf(source).quarters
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

// start returns where in a cell's lineup the route begins.
func (r Route) start(lineup site.Lineup) int {
	nodes, entries := lineup.Nodes, lineup.Entries()
	if r.aside {
		r.aside = false
		return (r.start(lineup) + max(len(entries), site.LeastEntries)) % len(nodes)
	}
	if r.lane > 0 || !r.entry || len(nodes) == 1 {
		return (r.cluster.spread + r.offset + r.lane) % len(nodes)
	}
	if !slices.ContainsFunc(entries, func(n *site.Node) bool { return n.Host() != entries[0].Host() }) {
		return 1
	}
	choice := (cmp.Or(r.quarters, allQuarters)*len(entries) + allQuarters - 1) / allQuarters
	return 1 + r.cluster.spread%min(choice, len(nodes)-1)
}

// entryChoice is how many quarters of the entry nodes a source chooses from, and since when they have had room, if they
// have.
type entryChoice struct {
	quarters   int
	roomySince int64 // Unix seconds
}

func (c *Cluster) choiceOf(source string) entryChoice {
	raw := c.cache.Get(c.cacheKey(choicePurpose, source))
	if len(raw) < 1+8 || raw[0] == 0 {
		return entryChoice{quarters: allQuarters}
	}
	return entryChoice{int(raw[0]), int64(binary.BigEndian.Uint64(raw[1:]))}
}

// NoteLoad takes the word of the node at which a source's backup began. Call it before NoteSize.
func (c *Cluster) NoteLoad(source string, load api.EntryLoad, now time.Time) {
	if c.IsLarge(source) { // that was no entry node
		return
	}
	old := c.choiceOf(source)
	next := entryChoice{quarters: old.quarters}
	switch roomyFor := now.Sub(time.Unix(old.roomySince, 0)); {
	case load == api.EntryLoad_ENTRY_CROWDED:
		next.quarters = min(2*old.quarters, 2*allQuarters)
	case load != api.EntryLoad_ENTRY_ROOMY:
	case old.roomySince == 0 || roomyFor < 0:
		next.roomySince = now.Unix()
	case roomyFor >= roomySpan && old.quarters > 1:
		next = entryChoice{quarters: old.quarters - 1, roomySince: now.Unix()}
	default:
		next = old
	}
	if next != old {
		raw := binary.BigEndian.AppendUint64([]byte{byte(next.quarters)}, uint64(next.roomySince))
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
