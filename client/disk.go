package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AcceptDisks vouches that some nodes are on the right disks, and that their former ones are gone for good. Until then,
// or for a week, repair keeps what it has replaced, in case a former disk comes back. A node that is not in doubt is
// left as it is. Every node that is named must answer.
func (c *Client) AcceptDisks(ctx context.Context, nodes ...string) (failure error) {
	defer giveKind(&failure)
	status, err := c.QuickStatus(ctx)
	if err != nil {
		return err
	}
	doubts := make([]uint64, len(nodes))
	for i, name := range nodes {
		if doubts[i], err = status.DoubtOf(name); err != nil {
			return err
		}
	}
	for i, name := range nodes {
		if doubts[i] == 0 {
			continue
		}
		node, err := c.nodeNamed(name)
		if err != nil {
			return err
		}
		if _, err := api.AcceptDisk.Call(ctx, node, &api.AcceptDiskRequest{Doubt: doubts[i]}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) nodeNamed(name string) (wire.Caller, error) {
	for _, site := range c.cluster.Sites() {
		if node := c.cluster.NodeNamed(site, name); node != nil {
			return node, nil
		}
	}
	return nil, vault.Errorf(vault.Invalid, "node %q is at no site that this client talks to", name)
}
