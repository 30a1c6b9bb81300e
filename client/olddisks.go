package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// AcceptOld lets a site that is on old disks serve reads without the other, although it has forgotten
// erasures. It returns how many erasures and expiries that were. Each cell that has forgotten any
// records the reason in its audit trail; the others do nothing. After an error, some cells may have taken it.
func (c *Client) AcceptOld(ctx context.Context, siteName, reason string) (forgotten uint64, err error) {
	m, _ := c.cluster.Refresh(ctx) // a cell that serves nothing gives no map, and the known one must do
	at, err := m.SiteNamed(siteName)
	if err != nil {
		return 0, err
	}
	var sum atomic.Uint64
	var all errgroup.Group
	for cell := range vault.CellID(len(m.Cells)) {
		all.Go(func() error {
			reply, err := api.AcceptOld.Call(ctx, c.anywhere(cell).At(at), &api.AcceptOldRequest{Reason: reason})
			if err != nil {
				return fmt.Errorf("cell %d: %w", cell, err)
			}
			sum.Add(reply.Forgotten)
			return nil
		})
	}
	err = all.Wait()
	return sum.Load(), err
}
