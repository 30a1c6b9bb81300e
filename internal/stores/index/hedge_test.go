package index_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Nodes 0 and 3 race, one at each site. The others are the hubs and most of the owners.
func TestALateOwnerOrHubHoldsNobodyUpAndCostsNoDuplicate(t *testing.T) {
	const late = 3 * time.Second
	for _, victim := range []int{1, 2, 4, 5} {
		simulate(t, func(t *testing.T, c *cluster) {
			known, refs := c.rush(240) // which earns the nodes their hedges
			settle()
			c.nodes[victim].Late.Store(int64(late))
			began, fresh := time.Now(), randomIDs(50)
			var found, won [2][]vault.Ref
			var racers sync.WaitGroup
			for i, n := range []*node{c.nodes[0], c.nodes[3]} {
				racers.Go(func() {
					found[i] = n.index.Lookup(t.Context(), known[:200])
					won[i] = n.index.Publish(t.Context(), fresh, c.register(c.pack(0, fresh)))
				})
			}
			racers.Wait()
			require.Less(t, time.Since(began), late/3, "node %d", victim)
			require.Equal(t, [2][]vault.Ref{refs[:200], refs[:200]}, found)
			require.Equal(t, won[0], won[1])
			c.nodes[victim].Late.Store(0)
			settle()
			synctest.Wait()
		})
	}
}
