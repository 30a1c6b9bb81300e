// Package remote is a client's view of the cluster: its map, and which node to call.
// The map only moves forward (R8). A node or site that fails is tried last, never
// ruled out, so a call fails only when nothing that may answer it does.
package remote

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Cluster is safe for concurrent use, and does nothing until it is called.
type Cluster struct {
	// Self returns what the client's credential says of it. It may be nil.
	Self func() (*vault.Identity, error)

	pool    *wire.Pool
	cache   cache.Cache
	first   *site.Map // the config's
	current atomic.Pointer[site.Map]
	sites   []vault.Site // those that it may talk to
	spread  int          // so that clients start from different nodes

	following atomic.Bool // some job is asking for new nodes

	unheard     atomic.Bool
	closed      atomic.Bool
	vouched     atomic.Bool               // since the last CatchUp, a node has said that the map will do
	served      atomic.Pointer[site.Node] // the last that a route found to work
	choice      atomic.Pointer[choice]
	health      site.Health
	unreached   sync.Map // of storingCell: those whose last dial for a direct call failed
	askedOfTwin sync.Map // by cellAt: when the last hearOfTwin that has ended began
	near        nearness
	reach       reachability
	advancing   sync.Map // by cell: when one of its nodes last said that it is getting on
	transfers   transfers
	mu          sync.Mutex // guards changes of current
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

// Close has each call give up at its next failure.
func (c *Cluster) Close() { c.closed.Store(true) }

// Map returns the newest map known. See Refresh.
func (c *Cluster) Map() *site.Map { return c.current.Load() }

// Sites returns the sites that the client may talk to, the most promising first.
func (c *Cluster) Sites() []vault.Site { return c.rank(c.nearerFirst(c.sites)) }

// Anywhere returns a route to a cell at any site that the client may talk to.
func (c *Cluster) Anywhere(cell vault.CellID) Route {
	return Route{cluster: c, cell: cell, sites: c.sites, Retry: RetryPolicy{Patience: Patience}}
}

// Cell returns a route to a cell at one site.
func (c *Cluster) Cell(s vault.Site, cell vault.CellID) Route { return c.Anywhere(cell).At(s) }

// NodeNamed returns a way to one node of a site, or nil if the map has none of that name.
func (c *Cluster) NodeNamed(s vault.Site, name string) wire.Caller {
	for _, node := range c.Map().Nodes {
		if node.Name == name && node.SiteID() == s {
			return c.pool.At(node.Address, node.NodeID())
		}
	}
	return nil
}

func (c *Cluster) rank(sites []vault.Site) []vault.Site {
	if len(sites) == vault.Sites && c.health.Last(sites[0], site.Failed).After(c.health.Last(sites[1], site.Failed)) {
		return []vault.Site{sites[1], sites[0]}
	}
	return sites
}

// lineUp returns a cell's nodes at one site, the most promising first, and otherwise in turn from a start.
func (c *Cluster) lineUp(m *site.Map, s vault.Site, cell vault.CellID, startAmong func(site.Lineup) int) []*site.Node {
	lineup := m.Lineup(s, cell)
	if len(lineup.Nodes) == 0 {
		return nil
	}
	nodes := lineup.InTurn(startAmong(lineup))
	slices.SortStableFunc(nodes, func(a, b *site.Node) int {
		return c.health.Last(a.NodeID(), site.Failed).Compare(c.health.Last(b.NodeID(), site.Failed))
	})
	c.reachedFirst(s, nodes)
	return nodes
}

// noteFailure sends a node to the back of the line.
func (c *Cluster) noteFailure(node *site.Node) { c.health.Note(node.NodeID(), site.Failed) }

// preferOther makes the other site the first choice.
func (c *Cluster) preferOther(s vault.Site) {
	c.health.Forget(s.Other(), site.Failed)
	c.health.Note(s, site.Failed)
}
