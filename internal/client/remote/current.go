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
	m, _, _, err := c.currentFrom(ctx, c.Anywhere(0))
	return m, err
}

// Settings is Current, through one route to cell 0, for a map whose policies are the answer.
// It fails if a site that is alone lacks a change which nodes of the other can name, but not send.
func (c *Cluster) Settings(ctx context.Context, route Route) (*site.Map, error) {
	m, answered, reply, err := c.currentFrom(ctx, route)
	if err != nil {
		return nil, err
	}
	if isCopy(m, reply.Map) {
		m = reply.Map
	}
	if !reply.Alone {
		return m, nil
	}
	lacks := func(edit *site.Step) bool { return !m.Lineage.Has(edit) }
	if slices.ContainsFunc(reply.Map.GetLineage().RatifiedEdits(), lacks) {
		return nil, c.errBehind(answered.Other())
	}
	others := slices.Concat(c.Map().Members(answered.Other(), 0), c.nodesBeside(answered.Other(), 0))
	if slices.ContainsFunc(c.hear(ctx, others, new(api.BackupIDs)).mapEdits, lacks) {
		return nil, c.errBehind(answered)
	}
	return m, context.Cause(ctx)
}

// isCopy reports whether a known map is a node's as a config keeps it, and so no rival to it. An earlier release
// drops the lineage from a config, and a tool such as jq rounds its random numbers.
func isCopy(known, sent *site.Map) bool {
	return mayFollow(sent, known) && known.Version == sent.Version && (known.Lineage == nil || float64(known.Change) == float64(sent.Change))
}

// currentFrom also returns which site has answered, and what.
func (c *Cluster) currentFrom(ctx context.Context, route Route) (_ *site.Map, answered vault.Site, reply *api.GetMapReply, _ error) {
	known := c.Map()
	err := route.With(Query).Do(ctx, func(at vault.Site, node wire.Caller) (err error) {
		answered = at
		reply, err = api.CurrentMap.Call(ctx, node, &api.GetMapRequest{})
		return err
	})
	if err != nil {
		return nil, 0, nil, err
	}
	c.Learn(reply.Map)
	if reply.Alone { // it may be on old disks, and the other site in this client's reach (R16)
		_ = c.getMap(ctx, route.At(answered.Other()).With(BestEffort))
	} else if stillJudges(known, reply.Map, answered) {
		c.replace(known, reply.Map) // the cluster may have gone back, and lost a higher version
	}
	return c.Map(), answered, reply, nil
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
