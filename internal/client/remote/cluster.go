// Package remote is a client's view of the cluster: its map, and which node to call.
// The map only moves forward (R8). A node or site that fails is tried last, never
// ruled out, so a call fails only when nothing that may answer it does.
package remote

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// shunFor is how long a failure sends a node or a site to the back of the line.
const shunFor = 30 * time.Second

// Cluster is safe for concurrent use, and does nothing until it is called.
type Cluster struct {
	pool    *wire.Pool
	cache   cache.Cache
	first   *site.Map // the config's
	current atomic.Pointer[site.Map]
	sites   []vault.Site // those that it may talk to
	spread  int          // so that clients start from different nodes

	mu         sync.Mutex // guards the rest, and changes of current
	nodeFailed map[vault.NodeID]time.Time
	siteFailed [vault.Sites]time.Time
}

// New starts from the newer of m and the cached map. With a site's name, it talks only to that site.
func New(pool *wire.Pool, m *site.Map, kept cache.Cache, siteName string) (*Cluster, error) {
	c := &Cluster{pool: pool, cache: kept, first: m, spread: int(rand.Int32N(1 << 30))}
	c.current.Store(m)
	if cached := loadMap(kept, m); cached != nil && supersedes(cached, m) {
		c.current.Store(cached)
	}
	if siteName == "" {
		s := rand.N(vault.Site(vault.Sites))
		c.sites = []vault.Site{s, s.Other()}
		return c, nil
	}
	s, err := c.Map().SiteNamed(siteName)
	c.sites = []vault.Site{s}
	return c, err
}

// Map returns the newest map known. See Refresh.
func (c *Cluster) Map() *site.Map { return c.current.Load() }

// Sites returns the sites that the client may talk to, the most promising first.
func (c *Cluster) Sites() []vault.Site { return c.rank(c.sites) }

// Anywhere returns a route to a cell at any site that the client may talk to.
func (c *Cluster) Anywhere(cell vault.CellID) Route {
	return Route{cluster: c, cell: cell, sites: c.sites, Retry: RetryPolicy{Patience: Patience}}
}

// Cell returns a route to a cell at one site.
func (c *Cluster) Cell(s vault.Site, cell vault.CellID) Route { return c.Anywhere(cell).At(s) }

func (c *Cluster) rank(sites []vault.Site) []vault.Site {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(sites) == vault.Sites && byFailure(c.siteFailed[sites[0]], c.siteFailed[sites[1]]) > 0 {
		return []vault.Site{sites[1], sites[0]}
	}
	return sites
}

// lineUp returns a cell's nodes at one site, the most promising first, and otherwise in turn from a start.
func (c *Cluster) lineUp(m *site.Map, s vault.Site, cell vault.CellID, startAmong func([]*site.Node) int) []*site.Node {
	nodes := m.Members(s, cell)
	if len(nodes) == 0 {
		return nil
	}
	start := startAmong(nodes)
	nodes = slices.Concat(nodes[start:], nodes[:start])
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.nodeFailed) > 0 {
		slices.SortStableFunc(nodes, func(a, b *site.Node) int {
			return byFailure(c.nodeFailed[a.NodeID()], c.nodeFailed[b.NodeID()])
		})
	}
	return nodes
}

// byFailure orders by the time of the last failure, forgetting old ones.
func byFailure(a, b time.Time) int {
	if a.Equal(b) || time.Since(a) > shunFor && time.Since(b) > shunFor {
		return 0
	}
	return a.Compare(b)
}

func (c *Cluster) shunNode(node *site.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodeFailed == nil {
		c.nodeFailed = map[vault.NodeID]time.Time{}
	}
	c.nodeFailed[node.NodeID()] = time.Now()
}

func (c *Cluster) shunSite(s vault.Site) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.siteFailed[s], c.siteFailed[s.Other()] = time.Now(), time.Time{}
}
