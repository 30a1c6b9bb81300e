package dev

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/devnode"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const maxLinkRTT = 10 * time.Second

// Cut loses all traffic between the sites. Clients still reach both.
func (c *Cluster) Cut(ctx context.Context) error {
	return c.orderAll(ctx, func(o *devnode.Orders) { o.CutFrom = [vault.Sites]bool{true, true} })
}

// CutFrom loses only what the named site sends to the other. It replaces any earlier cut.
func (c *Cluster) CutFrom(ctx context.Context, siteName string) error {
	from, err := c.Secrets.Map.SiteNamed(siteName)
	if err != nil {
		return err
	}
	return c.orderAll(ctx, func(o *devnode.Orders) { o.CutFrom[from], o.CutFrom[from.Other()] = true, false })
}

// Heal mends the link between the sites.
func (c *Cluster) Heal(ctx context.Context) error {
	return c.orderAll(ctx, func(o *devnode.Orders) { o.CutFrom = [vault.Sites]bool{} })
}

func checkLinkRTT(rtt time.Duration) error {
	if rtt < 0 || rtt > maxLinkRTT {
		return vault.Errorf(vault.Invalid, "the link's round trip must be from 0s to %v, not %v", maxLinkRTT, rtt)
	}
	return nil
}

// Skew sets how far ahead the wall clocks of a target's nodes are.
func (c *Cluster) Skew(ctx context.Context, target string, offset time.Duration) error {
	return c.orderEach(ctx, target, func(o *devnode.Orders, id vault.NodeID) { o.Skew[id] = offset })
}

// Profile makes a target's nodes start or stop recording. On stopping, each writes
// cpu.prof, heap.prof, mutex.prof, block.prof and goroutine.prof into its NodeDir.
func (c *Cluster) Profile(ctx context.Context, target string, on bool) error {
	return c.orderEach(ctx, target, func(o *devnode.Orders, id vault.NodeID) { o.Profile[id] = on })
}

// DropCaches makes the nodes forget the chunks and refsets that they have read.
func (c *Cluster) DropCaches(ctx context.Context) error {
	return c.orderAll(ctx, func(o *devnode.Orders) { o.Chills++ })
}

// SetShortStints has the running nodes send each pack of small backups to the next cell, or stop doing so.
func (c *Cluster) SetShortStints(ctx context.Context, short bool) error {
	return c.orderAll(ctx, func(o *devnode.Orders) { o.ShortStints = short })
}

// Orders returns the faults that the cluster is under.
func (c *Cluster) Orders() (*devnode.Orders, error) { return devnode.ReadOrders(c.Dir) }

func (c *Cluster) orderAll(ctx context.Context, edit func(*devnode.Orders)) error {
	return c.change(ctx, All, func(nodes []*site.Node) error { return c.order(ctx, append(nodes, c.retired()...), edit) })
}

func (c *Cluster) orderEach(ctx context.Context, target string, edit func(*devnode.Orders, vault.NodeID)) error {
	return c.change(ctx, target, func(nodes []*site.Node) error {
		return c.order(ctx, nodes, func(o *devnode.Orders) {
			for _, n := range nodes {
				edit(o, n.NodeID())
			}
		})
	})
}

// order changes the orders, in a way that concerns only the given nodes.
func (c *Cluster) order(ctx context.Context, nodes []*site.Node, edit func(*devnode.Orders)) error {
	orders, err := c.Orders()
	if err != nil {
		return err
	}
	edit(orders)
	orders.Serial++
	if err := config.WriteJSON(c.path(devnode.OrdersFile), orders); err != nil {
		return err
	}
	return c.deliver(ctx, nodes)
}

// deliver returns once the orders are in force in those of the nodes that run. A
// paused node gets the signal when it wakes, and one that is down reads them as it starts.
func (c *Cluster) deliver(ctx context.Context, nodes []*site.Node) error {
	orders, err := c.Orders()
	if err != nil {
		return err
	}
	if err := c.signal(nodes, ordersSignal); err != nil {
		return err
	}
	return c.await(ctx, nodes, processPatience, "obey", func(p devnode.Presence) bool {
		return p.Serial >= orders.Serial || isPaused(p.PID)
	})
}
