package client

import (
	"context"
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
func (c *Client) Shape(ctx context.Context) (*Shape, error) { return c.cluster.Refresh(ctx) }

// Reshape adds, drains or replaces nodes, and returns the new shape. The cluster finishes
// the change by itself once the new nodes run, and is not healthy until then.
func (c *Client) Reshape(ctx context.Context, change *Reshaping) (*Shape, error) {
	route, judge := c.anywhere(0), remote.Judge{Remembers: true} // the map shows the change, since a node's ID is never used twice
	if change.Lost && len(change.Add) > 0 {
		survivor := change.Add[0].SiteID().Other() % vault.Sites
		if route = route.At(survivor); slices.ContainsFunc(change.Add, func(n *site.Node) bool { return n.GetCell() == 0 }) {
			judge.Site = survivor
		}
	}
	change = change.CloneVT()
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
