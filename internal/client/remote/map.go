package remote

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// maxAskedAround bounds the nodes dialled for a newer map when a whole cell is silent.
const maxAskedAround = 16

// catchUpPatience is the most that CatchUp adds to a command.
const catchUpPatience = 3 * time.Second

// errRival is the failure to get the map from a node that serves a second cluster of this identity (R8).
var errRival = vault.Errorf(vault.Failed, "this config is for one of two clusters whose cells 0 have replaced each other, and the node that answered "+
	`serves the other: see "Two clusters" in the runbook, and enrol this machine anew in the one that stays`)

// Refresh asks any node for its map, which may be of any age, and returns the newest known. See also Current.
func (c *Cluster) Refresh(ctx context.Context) (*site.Map, error) {
	if c.askAround(ctx, nil) == nil {
		return c.Map(), nil
	}
	// The node that answered first may be of a cell that serves nothing, such as a new one that waits for a host.
	err := c.getMap(ctx, c.Anywhere(0).With(Brief))
	if open := c.Map().OpenCells(); vault.Transient(err) && len(open) > 1 {
		err = c.getMap(ctx, c.Anywhere(open[1+c.spread%(len(open)-1)]).With(Brief))
	}
	return c.Map(), err
}

// NoteVersion takes a node's word on the oldest map that a client may go on using.
func (c *Cluster) NoteVersion(needed uint64) { c.vouched.Store(needed <= c.Map().Version) }

// CatchUp asks for the map, briefly, unless a node has vouched for the known one since the last time. Most replies say nothing of it.
func (c *Cluster) CatchUp(ctx context.Context) {
	if c.vouched.Swap(false) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	// The known map's cell 0 may be gone, and silent.
	if node := c.served.Load(); node == nil || c.getMap(ctx, c.pool.At(node.Address, node.NodeID())) != nil {
		_ = c.getMap(ctx, c.Anywhere(0).With(BestEffort)) // the next command asks again
	}
}

// RefreshFrom is Refresh through one route.
func (c *Cluster) RefreshFrom(ctx context.Context, route Route) (*site.Map, error) {
	route.Retry.NoEffect = true
	err := c.getMap(ctx, route)
	return c.Map(), err
}

// askAround gets the map from any node that is not among those already tried, for
// the case that they have all been replaced.
func (c *Cluster) askAround(ctx context.Context, tried []*site.Node) error {
	nodes := slices.DeleteFunc(c.sample(), func(n *site.Node) bool { return slices.Contains(tried, n) })
	// A successor may have taken the address of one that refuses, and any node of the cluster will do.
	for _, n := range tried[:min(len(tried), maxAskedAround/4)] {
		if c.pool.At(n.Address, n.NodeID()).Stopped() {
			nodes = append(nodes, &site.Node{Site: n.Site, Address: n.Address})
		}
	}
	node, err := c.connect(ctx, nodes, false)
	if err != nil {
		return err
	}
	return c.getMap(ctx, c.pool.At(node.Address, node.NodeID()))
}

// sample lists a few nodes of a few cells. It ends with the config's own, which an
// operator may have corrected by hand.
func (c *Cluster) sample() (nodes []*site.Node) {
	for _, m := range slices.Compact([]*site.Map{c.Map(), c.first}) {
		cells := min(len(m.Cells), maxAskedAround/4)
		for i := range cells {
			members := c.Anywhere(vault.CellID((c.spread + i) % len(m.Cells))).candidates(m)
			nodes = append(nodes, members[:min(len(members), maxAskedAround/cells)]...)
		}
	}
	if len(c.sites) == 1 { // if its one site has been replaced, only the other can say where it is now
		members := c.lineUp(c.Map(), c.sites[0].Other(), 0, Route{cluster: c}.start)
		nodes = append(nodes, members[:min(len(members), maxAskedAround/4)]...)
	}
	return nodes
}

func (c *Cluster) getMap(ctx context.Context, from wire.Caller) error {
	reply, err := api.GetMap.Call(ctx, from, &api.GetMapRequest{})
	if err != nil {
		return err
	}
	if site.AreTwoClusters(reply.Map, c.Map()) {
		return errRival
	}
	c.Learn(reply.Map)
	return nil
}

// Learn takes up a map that a node has sent, if it is newer.
func (c *Cluster) Learn(m *site.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if supersedes(m, c.Map()) {
		c.current.Store(m)
		saveMap(c.cache, m)
	}
}

// replace takes up a confirmed map, unless another has been learnt since the question.
func (c *Cluster) replace(known, confirmed *site.Map) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Map() == known && (confirmed.Version != known.Version || confirmed.Change != known.Change) {
		c.current.Store(confirmed)
		saveMap(c.cache, confirmed)
	}
}

// mayFollow reports whether m is a map of the same cluster. No version number brings back a site that has been replaced (R8).
// Nor does one lead to a second cluster, which lacks this one's backups.
func mayFollow(m, known *site.Map) bool {
	return bytes.Equal(m.GetClusterId(), known.ClusterId) && len(m.GetSites()) == vault.Sites && len(m.GetCells()) > 0 &&
		m.Sites[0].Incarnation >= known.Sites[0].Incarnation && m.Sites[1].Incarnation >= known.Sites[1].Incarnation &&
		!site.AreTwoClusters(m, known)
}

// supersedes reports whether m is a later map of the same cluster.
func supersedes(m, known *site.Map) bool {
	return mayFollow(m, known) &&
		(m.Version > known.Version || m.Sites[0].Incarnation > known.Sites[0].Incarnation || m.Sites[1].Incarnation > known.Sites[1].Incarnation)
}

// MapKey is where a cache keeps a cluster's map: its SHA-256 hash, and then its encoding.
func MapKey(m *site.Map) [32]byte { return sha256.Sum256(append([]byte("map v1 "), m.ClusterId...)) }

func saveMap(kept cache.Cache, m *site.Map) {
	if raw, err := m.MarshalVT(); err == nil {
		sum := sha256.Sum256(raw)
		kept.Put(MapKey(m), append(sum[:], raw...))
	}
}

func loadMap(kept cache.Cache, of *site.Map) *site.Map {
	value, m := kept.Get(MapKey(of)), new(site.Map)
	if len(value) < sha256.Size || sha256.Sum256(value[sha256.Size:]) != [sha256.Size]byte(value) || m.UnmarshalVT(value[sha256.Size:]) != nil {
		return nil
	}
	return m
}
