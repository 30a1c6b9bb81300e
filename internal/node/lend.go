package node

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/settings"
)

// A lender is a replaced node that only reads chunks for the survivor: see packs/loans.go. It runs no log and no job,
// so it removes nothing, and it takes up no map.

// lastMapDir, in the data folder, has the last map that listed a node which has since heard of its replacement.
const lastMapDir = "last-map"

// keepLastMap comes before a new map takes the present one's place.
func (n *node) keepLastMap(next *site.Map) {
	if last := n.peers.Map(); next.Node(n.config.ID) == nil && last.Node(n.config.ID) != nil {
		if err := settings.Cache(n.host.FS, n.dir(lastMapDir), last); err != nil {
			n.logger.Warn("the last map that lists this node could not be kept", "error", err)
		}
	}
}

// lendersMap returns the newest map that has the node's old cell.
func (n *node) lendersMap(known *site.Map) (*site.Map, error) {
	if known.Node(n.config.ID) != nil {
		return known, nil
	}
	return settings.Cached(n.host.FS, n.dir(lastMapDir), settings.FromConfig(n.config.Map))
}

func (n *node) lend(ctx context.Context) error {
	listener, err := n.host.Network.Listen(n.config.ListenAddress())
	if err != nil {
		return err
	}
	n.logger.Info("lending chunks to the other site, and serving nothing else")
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return n.server.Serve(listener) })
	n.packs.Lend(running)
	n.server.Close()
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
