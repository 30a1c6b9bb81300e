package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// CheckSite follows an answer that a cell has given without its twin. It fails with ErrReplaced if the twin knows of a successor:
// a replaced site that still runs would take what nobody will ever fetch (R8).
func (c *Cluster) CheckSite(ctx context.Context, s vault.Site, cell vault.CellID) error {
	known := c.Map().Members(s, cell)
	if h := c.hear(ctx, c.Map().Members(s.Other(), cell), new(api.BackupIDs)); h.mapVersion > c.Map().Version {
		_ = c.getMap(ctx, h.newestMap) // the twin is then as good as out of reach
	}
	for _, member := range c.Map().Members(s, cell) {
		if slices.ContainsFunc(known, func(n *site.Node) bool { return n.Id == member.Id }) {
			return nil
		}
	}
	return ErrReplaced
}
