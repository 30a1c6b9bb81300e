package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A site on images of whole machines cannot tell that it is old while it is cut off from its twin (R16).
// A client that reaches both can, even if too few of the twin's nodes run to have a leader.

// A survivor that has just restarted serves only once it has waited for its twin in vain.
const survivorPatience, survivorPoll = 30 * time.Second, time.Second

// CellsAhead returns those of some cells whose nodes at a site know of changes that both sites had, and that the other does not show now.
// It also fails, as Unavailable, if some cell at the other site does not serve, and so cannot show what it has.
func (c *Cluster) CellsAhead(ctx context.Context, s vault.Site, cells []vault.CellID) (ahead []vault.CellID, _ error) {
	var mu sync.Mutex
	var all errgroup.Group
	for _, cell := range cells {
		all.Go(func() error {
			own, twin, err := c.hearBoth(ctx, s, cell)
			if twin != nil && (own.isAheadOf(ctx, twin, cell) || cell == 0 && !twin.compared && c.hasIssuedMore(ctx, s)) {
				mu.Lock()
				defer mu.Unlock()
				ahead = append(ahead, cell)
			}
			return err
		})
	}
	err := all.Wait()
	slices.Sort(ahead)
	return ahead, err
}

// hearBoth asks the twin last, so that one which keeps up has all that the cell told of. twin is nil if there is nothing to compare.
func (c *Cluster) hearBoth(ctx context.Context, s vault.Site, cell vault.CellID) (own, twin *hearsay, _ error) {
	m := c.Map()
	if int(cell) >= len(m.Cells) || !m.Cells[cell].TakesPacks() { // it has never held anything
		return nil, nil, nil
	}
	if own = c.hear(ctx, m.Members(s, cell), new(api.BackupIDs)); !own.heard {
		return nil, nil, nil
	}
	for began := time.Now(); ; {
		if twin = c.hear(ctx, m.Members(s.Other(), cell), &api.BackupIDs{Protections: own.protections}); twin.answering > 0 {
			return own, twin, nil
		}
		if time.Since(began) > survivorPatience || !pace.Sleep(ctx, survivorPoll) {
			return nil, nil, vault.Errorf(vault.Unavailable,
				"cell %d at %s does not serve, so it cannot show that it has all that its twin has: see lockvault status", cell, m.Sites[s.Other()].Name)
		}
	}
}

func (h *hearsay) isAheadOf(ctx context.Context, twin *hearsay, cell vault.CellID) bool {
	if h.decided > twin.accounted || !twin.serving {
		return true
	}
	if cell != 0 || twin.compared || twin.newestMap == nil {
		return false
	}
	reply, err := api.GetMap.Call(ctx, twin.newestMap, new(api.GetMapRequest))
	lacks := func(edit *site.Step) bool { return err != nil || !reply.Map.GetLineage().Has(edit) }
	return slices.ContainsFunc(h.mapEdits, lacks) || !twin.records.Covers(h.sharedRecords)
}

// hasIssuedMore reports whether a site knows of a credential that the other does not show. The marks name all else that cell 0 alone keeps.
func (c *Cluster) hasIssuedMore(ctx context.Context, s vault.Site) bool {
	if c.Map().Level() < vault.LineLevel {
		return false
	}
	own := c.issuedAt(ctx, s)
	for digest := range c.issuedAt(ctx, s.Other()) {
		delete(own, digest)
	}
	return len(own) > 0
}

// issuedAt returns all that any node of a site's cell 0 tells of.
func (c *Cluster) issuedAt(ctx context.Context, s vault.Site) map[uint64]bool {
	ctx, cancel := context.WithTimeout(ctx, hearsayPatience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	issued := map[uint64]bool{}
	for _, member := range c.Map().Members(s, 0) {
		all.Go(func() {
			reply, _ := api.AskIssued.Call(ctx, c.pool.At(member.Address, member.NodeID()), new(api.Empty)) // most of a lost site is silent
			mu.Lock()
			defer mu.Unlock()
			for _, digest := range reply.GetDigests() {
				issued[digest] = true
			}
		})
	}
	all.Wait()
	return issued
}
