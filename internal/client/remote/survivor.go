package remote

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A site on images of whole machines cannot tell that it is old while it is cut off from its twin (R16).
// A client that reaches both can, even if too few of the twin's nodes run to have a leader.

// CellsAhead returns those of some cells whose nodes at a site know of changes that both sites had, and that the other does not show now.
func (c *Cluster) CellsAhead(ctx context.Context, s vault.Site, cells []vault.CellID) (ahead []vault.CellID) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, cell := range cells {
		all.Go(func() {
			if c.isAhead(ctx, s, cell) {
				mu.Lock()
				defer mu.Unlock()
				ahead = append(ahead, cell)
			}
		})
	}
	all.Wait()
	slices.Sort(ahead)
	return ahead
}

// isAhead asks the twin last, so that one which keeps up has all that the cell told of.
func (c *Cluster) isAhead(ctx context.Context, s vault.Site, cell vault.CellID) bool {
	m := c.Map()
	if int(cell) >= len(m.Cells) || !m.Cells[cell].TakesPacks() { // it has never held anything
		return false
	}
	own := c.hear(ctx, m.Members(s, cell), new(api.BackupIDs))
	twin := c.hear(ctx, m.Members(s.Other(), cell), &api.BackupIDs{Protections: own.protections})
	if own.decided > twin.accounted || len(own.protections) > 0 && !twin.serving {
		return true
	}
	if cell != 0 || twin.compared || twin.newestMap == nil {
		return false
	}
	reply, err := api.GetMap.Call(ctx, twin.newestMap, new(api.GetMapRequest))
	lacks := func(edit *site.Step) bool { return err != nil || !reply.Map.GetLineage().Has(edit) }
	return slices.ContainsFunc(own.mapEdits, lacks) || !twin.records.Covers(own.sharedRecords)
}
