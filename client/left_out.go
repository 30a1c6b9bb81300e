package client

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// seenDown has the nodes that status has shown as down, by their site's name.
type seenDown map[string][]string

// look adds those that are down now, if some node may run 0.8.0, which does not say whom it has passed over.
func (seen seenDown) look(ctx context.Context, c *Client) {
	if c.cluster.Map().Level() >= vault.ProofLevel {
		return
	}
	status, err := c.QuickStatus(ctx)
	if err != nil { // the work itself says whether the cluster answers
		return
	}
	for _, site := range status.Sites {
		seen[site.Name] = append(seen[site.Name], site.NodesDown...)
	}
}

// addTo returns some names and those of a site's nodes that were down, in order, each once.
func (seen seenDown) addTo(names []string, site string) []string {
	all := slices.Concat(names, seen[site])
	slices.Sort(all)
	return slices.Compact(all)
}
