package health

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// DoubtOf returns what a request to accept a node's disk must name, or 0 if the node is not in doubt.
func (c *Cluster) DoubtOf(node string) (uint64, error) {
	for _, site := range c.Sites {
		if slices.Contains(site.NodesDown, node) || slices.Contains(site.NodesCatchingUp, node) {
			return 0, vault.Errorf(vault.Unavailable, "node %s is down, or has yet to catch up", node)
		}
	}
	if !slices.ContainsFunc(c.Nodes, func(n NodeRelease) bool { return n.Name == node }) {
		return 0, vault.Errorf(vault.Invalid, "the cluster has no node %q", node)
	}
	return c.doubts[node], nil
}

// NodesInDoubt returns those of both sites.
func (c *Cluster) NodesInDoubt() (nodes []string) {
	for _, site := range c.Sites {
		nodes = append(nodes, site.NodesInDoubt...)
	}
	return nodes
}
