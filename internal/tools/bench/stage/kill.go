package stage

import (
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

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
		if at := (place{nodes[i].Site, nodes[i].Cell}); len(names) < count && taken[at] < vault.ParityShards {
			taken[at]++
			names = append(names, nodes[i].Name)
		}
	}
	if len(names) != count {
		return nil, vault.Errorf(vault.Invalid, "cannot kill %d nodes: this cluster can spare from 0 to %d", count, vault.ParityShards*len(taken))
	}
	return names, nil
}
