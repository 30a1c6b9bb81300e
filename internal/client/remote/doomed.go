package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// OwnStatus returns what a site says of itself, even one that this client may not otherwise talk to.
// It is nil if no node of the named cells answers there.
func (c *Cluster) OwnStatus(ctx context.Context, s vault.Site, cells []vault.CellID) (*api.SiteStatus, error) {
	var nodes []*site.Node
	for _, cell := range cells {
		nodes = append(nodes, c.Map().Members(s, cell)...)
	}
	running := c.awaitAny(ctx, nodes)
	if running == nil {
		return nil, context.Cause(ctx)
	}
	if serving := c.hear(ctx, nodes, new(api.BackupIDs)).newestMap; serving != nil {
		return statusFrom(ctx, serving, s)
	}
	// A node that has not joined its cell still knows its mark. One that is too broken to say counts as silent.
	status, _ := statusFrom(ctx, c.pool.At(running.Address, running.NodeID()), s)
	return status, context.Cause(ctx)
}

// awaitAny returns a node that answers, or nil. Silence may be a few lost packets, so only refusals end the wait early.
func (c *Cluster) awaitAny(ctx context.Context, nodes []*site.Node) *site.Node {
	ctx, cancel := context.WithTimeout(ctx, hearsayPatience)
	defer cancel()
	mayRun := func(n *site.Node) bool { return !c.pool.At(n.Address, n.NodeID()).Stopped() }
	for {
		if node, err := c.connect(ctx, nodes, false); err == nil {
			return node
		}
		if !slices.ContainsFunc(nodes, mayRun) || !pace.Sleep(ctx, wire.DefaultPatience/4) {
			return nil
		}
	}
}

func statusFrom(ctx context.Context, node wire.Caller, s vault.Site) (*api.SiteStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience+hearsayPatience)
	defer cancel()
	reply, err := api.Status.Call(ctx, node, &api.StatusRequest{Quick: true})
	if err != nil {
		return nil, err
	}
	if len(reply.Sites) != vault.Sites {
		return nil, vault.Errorf(vault.Failed, "the status has %d sites", len(reply.Sites))
	}
	return reply.Sites[s], nil
}
