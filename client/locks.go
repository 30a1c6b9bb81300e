package client

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// LocksLeft returns for how long each backup's lock will yet refuse an erasure, if the cluster runs without a break. That
// can be past LockedUntil: each site counts only the time that it has run. It needs the compliance, auditor or administrator role.
func (c *Client) LocksLeft(ctx context.Context, ids []BackupID) (_ map[BackupID]time.Duration, failure error) {
	defer giveKind(&failure)
	byCell, left := map[vault.CellID][][]byte{}, map[BackupID]time.Duration{}
	for _, id := range ids {
		byCell[id.Cell()] = append(byCell[id.Cell()], id[:])
	}
	for cell, all := range byCell {
		if err := c.cluster.KnowCell(ctx, BackupID(all[0])); err != nil {
			return nil, err
		}
		for some := range slices.Chunk(all, api.MaxLocksAtOnce) {
			reply, err := api.LocksLeft.Call(ctx, c.anywhere(cell).With(remote.Query), &api.LocksRequest{Backups: some})
			if err != nil {
				return nil, err
			} else if len(reply.Left) != len(some) {
				return nil, vault.Errorf(Failed, "cell %d sent a malformed answer about locks", cell)
			}
			for i, id := range some {
				left[BackupID(id)] = time.Duration(reply.Left[i])
			}
		}
	}
	return left, nil
}
