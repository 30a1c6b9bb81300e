package client

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// AcceptOld lets a site that is on old disks serve reads without the other, although it has forgotten backups,
// locks, holds, cases or erasures. It returns how many changes that were, at least. Each cell that has forgotten any
// records the reason in its audit trail; the others do nothing. After an error, some cells may have taken it.
func (c *Client) AcceptOld(ctx context.Context, siteName, reason string) (forgotten uint64, err error) {
	replies, err := c.acceptOld(ctx, siteName, &api.AcceptOldRequest{Reason: reason})
	for _, reply := range replies {
		forgotten += reply.GetForgotten()
	}
	return forgotten, err
}

// StartAfresh is AcceptOld for the cells that have served before, and are now empty at both sites. They start
// again with nothing, and cleanup then frees the data of their backups in all other cells. It returns their numbers.
func (c *Client) StartAfresh(ctx context.Context, siteName, reason string) (cells []int, err error) {
	replies, err := c.acceptOld(ctx, siteName, &api.AcceptOldRequest{Reason: reason, Afresh: true})
	for cell, reply := range replies {
		if reply.GetAfresh() {
			cells = append(cells, cell)
		}
	}
	return cells, err
}

// acceptOld returns each cell's reply, or nil for one that gave none.
func (c *Client) acceptOld(ctx context.Context, siteName string, request *api.AcceptOldRequest) ([]*api.AcceptOldReply, error) {
	m, _ := c.cluster.Refresh(ctx) // a cell that serves nothing gives no map, and the known one must do
	at, err := m.SiteNamed(siteName)
	if err != nil {
		return nil, err
	}
	replies := make([]*api.AcceptOldReply, len(m.Cells))
	var all errgroup.Group
	for cell := range vault.CellID(len(m.Cells)) {
		all.Go(func() (err error) {
			if replies[cell], err = api.AcceptOld.Call(ctx, c.anywhere(cell).At(at), request); err != nil {
				return fmt.Errorf("cell %d: %w", cell, err)
			}
			return nil
		})
	}
	return replies, all.Wait()
}
