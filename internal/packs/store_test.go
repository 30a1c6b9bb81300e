package packs

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestChunksReadBackFromEitherSiteAndAnyCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for _, shape := range [][2]int{{1, 0}, {1, 3}, {50, 1000}, {5000, 10}, {200, 64 << 10}} {
			s := c.store(1, shape[0], shape[1])
			s.refs, s.chunks = append(s.refs, s.refs[0]), append(s.chunks, s.chunks[0])
			slices.Reverse(s.refs)
			slices.Reverse(s.chunks)
			for _, via := range []int{0, cellNodes, 2 * cellNodes, 3 * cellNodes} {
				c.mustRead(via, s)
			}
		}
	})
}

func TestTwoNodesDownStopNeitherWritesNorReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		before := c.store(0, 100, 1000)
		c.nodes[3].halt()
		defer c.nodes[4].hang()()
		for range 10 {
			s := c.store(0, 10, 1000)
			require.ElementsMatch(t, []uint32{1, 2, 3, 6, 7, 8}, c.nodes[0].record(s.refs[0].Pack).Stripe.Nodes)
			c.mustRead(1, s)
		}
		c.mustRead(2, before)
	})
}
