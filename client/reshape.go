package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

type (
	// Shape is the cluster's sites, cells and nodes.
	Shape = site.Map
	// Reshaping is a change of which nodes the cluster has.
	Reshaping = api.ReshapeRequest
)

// Shape returns the cluster's present shape.
func (c *Client) Shape(ctx context.Context) (_ *Shape, failure error) {
	defer giveKind(&failure)
	return c.cluster.Refresh(ctx)
}

// Reshape adds, drains or replaces nodes, and returns the new shape. The cluster finishes
// the change by itself once the new nodes run, and is not healthy until then.
// A replacement of a cell 0 first claims the turn that Shape last showed, at the cluster's tiebreaker.
func (c *Client) Reshape(ctx context.Context, change *Reshaping) (_ *Shape, failure error) {
	defer giveKind(&failure)
	return c.ReshapeWith(ctx, change, TiebreakerOptions{})
}

// ReshapeWith is Reshape for a machine that has the tiebreaker at a path of its own.
func (c *Client) ReshapeWith(ctx context.Context, change *Reshaping, at TiebreakerOptions) (_ *Shape, failure error) {
	defer giveKind(&failure)
	change = change.CloneVT()
	return c.inTurn(ctx, change, at, func() (*Shape, error) { return c.sendReshape(ctx, change) })
}

func (c *Client) sendReshape(ctx context.Context, change *Reshaping) (*Shape, error) {
	route, judge := c.anywhere(0), remote.Judge{Remembers: true} // the map shows the change, since a node's ID is never used twice
	if change.Lost && len(change.Add) > 0 {
		survivor := change.Add[0].SiteID().Other() % vault.Sites
		if route = route.At(survivor); replacesCellZero(change) {
			judge.Site = survivor
		}
	}
	reply, err := judged(ctx, route, judge, api.Reshape, change, &change.Ticket)
	if err == nil {
		err = reply.Map.Check()
	}
	if err != nil {
		return nil, err
	}
	c.cluster.Learn(reply.Map)
	return reply.Map, nil
}

// isStillCopying tells an unfinished copy, which counts as lacking every shard, from a cell that has lost some packs or keys.
func isStillCopying(cell *api.CellReport) bool {
	return cell.WorstMissingShards >= vault.PackShards && cell.DegradedPacks+cell.DegradedKeys+cell.LostPacks+cell.LostKeys == 0
}

// ConfirmLost fails if this client can reach the cells that a change gives up for lost, and they work or have the only
// copy of something. Call it before Reshape: the surviving site cannot tell a lost twin from one behind a cut link.
func (c *Client) ConfirmLost(ctx context.Context, change *Reshaping) (failure error) {
	defer giveKind(&failure)
	if !change.Lost || len(change.Add) == 0 {
		return nil
	}
	var cells []vault.CellID
	for _, n := range change.Add {
		if !slices.Contains(cells, n.CellID()) {
			cells = append(cells, n.CellID())
		}
	}
	old := change.Add[0].SiteID() % vault.Sites
	status, err := c.cluster.OwnStatus(ctx, old, cells)
	if err != nil {
		return fmt.Errorf("nothing was replaced, since the old nodes answer and could not be asked what they have: %w", err)
	}
	for id, cell := range status.GetCells() {
		for _, node := range cell.Nodes {
			switch lead := node.Report.GetCell(); {
			case !slices.Contains(cells, vault.CellID(id)):
			case lead != nil && !isStillCopying(lead):
				return vault.Errorf(vault.Failed, "cell %d at %s is working, and replacing it would leave one copy: "+
					"use node replace, or stop it first. If only the link between the sites is down, mend that", id, status.Name)
			case (lead.GetParked()+lead.GetLoneHolds() > 0 || node.Report.GetTookAlone()) && !change.AcceptLoss:
				return vault.Errorf(vault.Failed, "nothing was replaced: cell %d at %s has parked backups or legal holds that the other site lacks. "+
					"Mend the link between the sites, or give them up with --accept-loss", id, status.Name)
			}
		}
	}
	if status == nil || change.AcceptLoss {
		return context.Cause(ctx)
	}
	if slices.Contains(cells, 0) && c.cluster.RevokedAlone(ctx, old) {
		return vault.Errorf(vault.Failed, "nothing was replaced: %s has revoked credentials that would work again. "+
			"Mend the link between the sites, or go on with --accept-loss and revoke them anew", status.Name)
	}
	switch ahead, err := c.cluster.CellsAhead(ctx, old, cells); {
	case ctx.Err() != nil:
	case len(ahead) > 0:
		return vault.Errorf(vault.Failed, "nothing was replaced, since that could drop the last copies: cell %d at %s has backups or changes "+
			"that the other site does not show, so that one may be on old disks. Start the nodes that are down and mend the link between the sites, "+
			"or give those up with --accept-loss", ahead[0], status.Name)
	case err != nil:
		return fmt.Errorf("nothing was replaced: %w", err)
	}
	return context.Cause(ctx)
}
