package remote

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// removedPatience is how long a node that answers pings is given to look at its own disk.
const removedPatience = 10 * time.Second

// Removed returns those of a cell's backups that a site knows to be erased or expired. It checks the other
// site's answer when that was given alone, perhaps from old disks (R16). So it asks even a site that the
// client may not otherwise talk to, and asks each node within reach, since one may lag.
func (c *Cluster) Removed(ctx context.Context, s vault.Site, cell vault.CellID, ids [][]byte) (map[string]bool, error) {
	asking, cancel := context.WithTimeout(ctx, removedPatience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	removed := map[string]bool{}
	for _, node := range c.Map().Members(s, cell) {
		all.Go(func() {
			reply, _ := api.Removed.Call(asking, c.pool.At(node.Address, node.NodeID()), &api.BackupIDs{Ids: ids})
			mu.Lock()
			defer mu.Unlock()
			for _, id := range reply.GetIds() {
				removed[string(id)] = true
			}
		})
	}
	all.Wait()
	return removed, context.Cause(ctx)
}

// List returns a page of a cell's backups. From one that was given alone, it takes those that the other site has removed.
func (r Route) List(ctx context.Context, request *api.ListRequest) (reply *api.ListReply, err error) {
	var from vault.Site
	err = r.Do(ctx, func(s vault.Site, node wire.Caller) (err error) {
		from = s
		reply, err = api.List.Call(ctx, node, request)
		return err
	})
	if err != nil || !reply.Alone || request.Erased || len(reply.Backups) == 0 || len(reply.Positions) != len(reply.Backups) {
		return reply, err
	}
	backups, positions, ids := reply.Backups, reply.Positions, make([][]byte, len(reply.Backups))
	for i, b := range backups {
		ids[i] = b.Id
	}
	removed, err := r.cluster.Removed(ctx, from.Other(), r.cell, ids)
	reply.Backups, reply.Positions = nil, nil
	for i, b := range backups {
		if !removed[string(b.Id)] {
			reply.Backups, reply.Positions = append(reply.Backups, b), append(reply.Positions, positions[i])
		}
	}
	if err == nil && len(reply.Backups) == 0 && reply.More { // an empty page would end the listing
		next := request.CloneVT()
		next.After = positions[len(positions)-1]
		return r.List(ctx, next)
	}
	return reply, err
}
