package dev

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/devnode"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Limits of a cluster's size.
const (
	DefaultNodes = vault.Sites * config.MinCellNodes
	MaxNodes     = 2048
)

// filesAtOnce is how many nodes' configs are written in parallel, to share their syncs.
const filesAtOnce = 64

// Options describe a cluster. A zero field means the default for a new cluster,
// and no change for an existing one, whose size and settings cannot change here.
type Options struct {
	Binary   string // see Cluster.Binary
	Nodes    int    // in both sites together
	Settings config.Settings
	// LinkRTT is added to the round trip between the sites.
	LinkRTT *time.Duration
	// Capacity is the most bytes that each node stores, from its next start.
	Capacity uint64
}

// Up starts the cluster in a folder, first making one if there is none, and returns
// once backups can commit. Nodes that run are left running, and paused ones resumed.
func Up(ctx context.Context, dir string, options Options) (*Cluster, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	abs, err := filepath.Abs(dir)
	if err == nil {
		err = os.MkdirAll(abs, 0o700)
	}
	if err != nil {
		return nil, fmt.Errorf("make the cluster's folder: %w", err)
	}
	c := &Cluster{Dir: abs, Binary: options.Binary}
	err = locked(ctx, c.path(lockFile), func() error {
		prepare := c.create
		if c.exists() {
			prepare = c.reopen
		}
		if err := prepare(ctx, options); err != nil {
			return err
		}
		if err := c.writeClient(); err != nil {
			return err
		}
		if err := c.resume(ctx, c.Secrets.Map.Nodes); err != nil {
			return err
		}
		return c.start(ctx, c.Secrets.Map.Nodes)
	})
	if err != nil {
		return nil, err
	}
	// Without the lock, so that a cluster which never gets ready can still be stopped.
	return c, c.WaitReady(ctx)
}

func (o *Options) check() error {
	if n := cmp.Or(o.Nodes, DefaultNodes); n < DefaultNodes || n > MaxNodes || n%vault.Sites != 0 {
		return vault.Errorf(vault.Invalid, "a cluster cannot have %d nodes: give an even number from %d (a cell of %d at each site) to %d",
			n, DefaultNodes, config.MinCellNodes, MaxNodes)
	}
	if o.LinkRTT != nil {
		if err := checkLinkRTT(*o.LinkRTT); err != nil {
			return err
		}
	}
	return o.Settings.Check()
}

func (c *Cluster) create(ctx context.Context, options Options) error {
	held, _ := filepath.Glob(c.path(nodesDir, "*", devnode.PresenceFile))
	if len(held) > 0 || !missing(c.ClientConfig()) {
		return vault.Errorf(vault.Invalid, "%q holds another cluster's files, and no %s: choose another folder", c.Dir, secretsFile)
	}
	count := cmp.Or(options.Nodes, DefaultNodes)
	addresses, err := c.reservePorts(ctx, count)
	if err != nil {
		return err
	}
	m := layOut(addresses, options.Settings.Over(site.DefaultSettings()))
	if c.Secrets, err = config.NewCluster(m); err != nil {
		return err
	}
	if err := c.foundTiebreaker(m); err != nil {
		return err
	}
	orders := &devnode.Orders{Serial: 1}
	if options.LinkRTT != nil {
		orders.LinkRTT = *options.LinkRTT
	}
	if err := config.WriteJSON(c.path(devnode.OrdersFile), orders); err != nil {
		return err
	}
	if err := c.writeNodes(m.Nodes, options.Capacity); err != nil {
		return err
	}
	return c.Secrets.Save(c.path(secretsFile))
}

func (c *Cluster) reopen(ctx context.Context, options Options) (err error) {
	if c.Secrets, err = config.LoadCluster(c.path(secretsFile)); err != nil {
		return err
	}
	m := c.Secrets.Map
	if options.Nodes != 0 && options.Nodes != len(m.Nodes) {
		return vault.Errorf(vault.Invalid, "the cluster in %q has %d nodes, not %d: leave the number out, or choose another folder",
			c.Dir, len(m.Nodes), options.Nodes)
	}
	if name := options.Settings.Differs(m.Settings); name != "" {
		return vault.Errorf(vault.Invalid, "the cluster in %q was made with another %s: leave it out, or choose another folder", c.Dir, name)
	}
	if options.Capacity != 0 {
		if err := c.writeNodes(m.Nodes, options.Capacity); err != nil {
			return err
		}
	}
	if options.LinkRTT == nil {
		return nil
	}
	return c.order(ctx, m.Nodes, func(o *devnode.Orders) { o.LinkRTT = *options.LinkRTT })
}

// layOut gives half of the addresses to each site.
func layOut(addresses []string, settings *site.Settings) *site.Map {
	perSite := len(addresses) / vault.Sites
	cells := config.CellsFor(perSite)
	m := &site.Map{Version: 1, Settings: settings, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}}
	for i, address := range addresses {
		s, number := i/perSite, i%perSite
		m.Nodes = append(m.Nodes, &site.Node{
			Id: uint32(i + 1), Name: fmt.Sprintf("%s-%d", m.Sites[s].Name, number),
			Site: uint32(s), Cell: uint32(number * cells / perSite), Address: address,
		})
	}
	m.FoundCells(cells)
	return m
}

func (c *Cluster) writeNodes(nodes []*site.Node, capacity uint64) error {
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for _, n := range nodes {
		group.Go(func() error {
			node, err := c.Secrets.Node(n.NodeID(), dataDir)
			if err != nil {
				return err
			}
			node.Dev, node.Capacity = true, capacity
			if err := os.MkdirAll(c.NodeDir(n.Name), 0o700); err != nil {
				return err
			}
			return node.Save(filepath.Join(c.NodeDir(n.Name), nodeFile))
		})
	}
	return group.Wait()
}

func (c *Cluster) writeClient() error {
	if !missing(c.ClientConfig()) {
		return nil
	}
	client, err := c.Secrets.Client(vault.Identity{Name: "dev", Roles: vault.AnyUser, Source: vault.AnySource})
	if err != nil {
		return err
	}
	return client.Save(c.ClientConfig())
}
