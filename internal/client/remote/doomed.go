package remote

import (
	"context"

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
	serving := c.hear(ctx, nodes, new(api.BackupIDs)).newestMap
	if serving != nil {
		return statusFrom(ctx, serving, s)
	}
	// Nodes that have not joined their cell still know their marks.
	dialling, cancel := context.WithTimeout(ctx, hearsayPatience)
	defer cancel()
	var status *api.SiteStatus
	if node, err := c.connect(dialling, nodes, false); err == nil {
		status, _ = statusFrom(ctx, c.pool.At(node.Address, node.NodeID()), s) // one that is too broken to say counts as silent
	}
	return status, context.Cause(ctx)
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
