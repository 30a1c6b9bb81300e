package stage

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// Leader names the node that leads the first cell of the first site.
func (c *Cluster) Leader(ctx context.Context) (string, error) {
	asker, err := client.New(c.Config, client.Options{Cache: cache.None{}})
	if err != nil {
		return "", err
	}
	defer asker.Close()
	status, err := asker.QuickStatus(ctx)
	if err != nil {
		return "", err
	}
	if len(status.Sites[0].Leaders) == 0 {
		return "", errors.New("the first cell has no leader")
	}
	return status.Sites[0].Leaders[0], nil
}

// Entry names a node of that cell at which small backups start.
func (c *Cluster) Entry(context.Context) (string, error) {
	return c.Config.Map.Members(0, 0)[1].Name, nil
}

// Victims picks nodes at random, but from no cell more than it can spare.
func (c *Cluster) Victims(count int, seed uint64) (names []string, _ error) {
	nodes, err := c.Dev.Nodes(dev.All)
	if err != nil {
		return nil, err
	}
	type place struct {
		site string
		cell int
	}
	taken := map[place]int{}
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(nodes)) {
		if at := (place{nodes[i].Site, nodes[i].Cell}); len(names) < count && taken[at] < vault.CellFailures {
			taken[at]++
			names = append(names, nodes[i].Name)
		}
	}
	if len(names) != count {
		return nil, vault.Errorf(vault.Invalid, "cannot kill %d nodes: this cluster can spare from 0 to %d", count, vault.CellFailures*len(taken))
	}
	return names, nil
}
