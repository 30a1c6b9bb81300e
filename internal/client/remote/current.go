package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Current returns a map that has every change which was acknowledged before the call, or fails as Unavailable.
// Call it before work that speaks for the whole cluster. Cell 0 of one site is enough.
func (c *Cluster) Current(ctx context.Context) (*site.Map, error) {
	return c.CurrentFrom(ctx, c.Anywhere(0))
}

// CurrentFrom is Current through one route to cell 0.
func (c *Cluster) CurrentFrom(ctx context.Context, route Route) (*site.Map, error) {
	var (
		reply    *api.GetMapReply
		answered vault.Site
	)
	known := c.Map()
	err := route.With(Query).Do(ctx, func(at vault.Site, node wire.Caller) (err error) {
		answered = at
		reply, err = api.CurrentMap.Call(ctx, node, &api.GetMapRequest{})
		return err
	})
	if err != nil {
		return nil, err
	}
	c.Learn(reply.Map)
	if reply.Alone { // it may be on old disks, and the other site in this client's reach (R16)
		_ = c.getMap(ctx, route.At(answered.Other()).With(BestEffort))
	} else if stillJudges(known, reply.Map, answered) {
		c.replace(known, reply.Map) // the cluster may have gone back, and lost a higher version
	}
	return c.Map(), nil
}

// stillJudges reports whether, for all that a client knows, the cell 0 which has confirmed a map is still the site's.
func stillJudges(known, confirmed *site.Map, at vault.Site) bool {
	return mayFollow(confirmed, known) && slices.ContainsFunc(confirmed.Members(at, 0), func(n *site.Node) bool { return known.Node(n.NodeID()) != nil })
}

// KnowCell makes sure that the map has a backup's cell, and fails as NotFound if the cluster has no such cell.
func (c *Cluster) KnowCell(ctx context.Context, id vault.BackupID) error {
	// Any node can say that a cell exists, and only cell 0 that it does not.
	for _, learn := range []func(context.Context) (*site.Map, error){c.Refresh, c.Current} {
		if int(id.Cell()) < len(c.Map().Cells) {
			return nil
		}
		if _, err := learn(ctx); err != nil {
			return err
		}
	}
	if int(id.Cell()) >= len(c.Map().Cells) {
		return vault.Errorf(vault.NotFound, "no such backup: %s", id)
	}
	return nil
}
