package node

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/node/status"
)

// serveMetrics starts before the node has caught up, so that one which never does is seen.
func (n *node) serveMetrics(ctx context.Context, group *errgroup.Group) error {
	if n.config.MetricsAddress == "" {
		return nil
	}
	listener, err := n.host.Network.Listen(n.config.MetricsAddress)
	if err != nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	group.Go(func() error {
		return status.ServeHTTP(ctx, listener, status.Metrics(n.status, n.waits, n.peers, n.logger), n.logger)
	})
	return nil
}

func (n *node) waits() map[string]time.Duration {
	if door := n.gateway.Load(); door != nil {
		return door.Committer.Waits()
	}
	return nil
}
