package dev

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	readyPatience = 5 * time.Minute
	// stragglerPatience is how long a cluster that can commit waits for its last nodes to catch up.
	stragglerPatience = 5 * time.Second
)

// WaitReady returns once backups can commit, or could but for a cut link or full disks. It
// fails at once if any node is not running.
func (c *Cluster) WaitReady(ctx context.Context) error {
	orders, err := c.Orders()
	if err != nil {
		return err
	}
	cut := orders.CutFrom != [vault.Sites]bool{}
	var writableSince time.Time
	var stopped error
	err = c.Wait(ctx, readyPatience, func(h *health.Cluster) bool {
		if h == nil || slices.ContainsFunc(h.Sites, func(s health.Site) bool { return len(s.NodesDown) > 0 }) {
			stopped = c.checkRunning()
			return stopped != nil
		}
		settled := !slices.ContainsFunc(h.Sites, func(s health.Site) bool {
			return len(s.NodesCatchingUp) > 0 || !s.Serves()
		})
		if !h.Writable {
			writableSince = time.Time{}
			return settled && (cut || slices.ContainsFunc(h.Sites, func(s health.Site) bool { return len(s.FullCells) > 0 }))
		}
		if writableSince.IsZero() {
			writableSince = time.Now()
		}
		return settled || time.Since(writableSince) > stragglerPatience
	})
	if stopped != nil {
		return stopped
	}
	return err
}

// WaitHealthy returns once every node is up and caught up and all data is at full redundancy.
func (c *Cluster) WaitHealthy(ctx context.Context, patience time.Duration) error {
	return c.Wait(ctx, patience, func(h *health.Cluster) bool { return h != nil && h.Healthy })
}

// Wait asks for the cluster's health until done is content. done sees nil if no node answers.
func (c *Cluster) Wait(ctx context.Context, patience time.Duration, done func(*health.Cluster) bool) error {
	client, err := config.LoadClient(c.ClientConfig())
	if err != nil {
		return err
	}
	pool := wire.NewPool(wire.PoolConfig{TLS: client.ClientTLS(), Identify: pki.Identify})
	defer pool.Close()
	var nodes [vault.Sites][]wire.Caller
	for _, n := range c.Secrets.Map.Nodes {
		nodes[n.Site] = append(nodes[n.Site], pool.At(n.Address, n.NodeID()))
	}
	return health.Wait(ctx, patience, done, wire.Failover(nodes[0]...), wire.Failover(nodes[1]...))
}

func (c *Cluster) checkRunning() error {
	nodes, err := c.Nodes(All)
	for _, n := range nodes {
		if !n.Up {
			return c.exited(n.Name)
		}
	}
	return err
}
