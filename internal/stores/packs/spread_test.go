package packs_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// withPackCells runs a test on a cluster whose cell 0 is the only catalog cell.
func withPackCells(t *testing.T, cells int, test func(*testing.T, *packstest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, cells)
		synctest.Wait()
		for _, cell := range c.Net.Map.Cells[1:] {
			*cell = site.Cell{Joining: true, HoldsPacks: true}
		}
		test(t, c)
	})
}

func TestSmallPacksAvoidOtherCatalogCellsAndCellsThatAreJoining(t *testing.T) {
	withPackCells(t, 4, func(t *testing.T, c *packstest.Cluster) {
		*c.Net.Map.Cells[1], *c.Net.Map.Cells[3] = site.Cell{}, site.Cell{Joining: true}
		const sources = 3000
		chosen := map[vault.CellID]int{}
		for i := range sources {
			chosen[c.Nodes[0].BatchCell(fmt.Sprint("laptop-", i))]++
			chosen[c.Nodes[0].BatchCell()] += 0
		}
		require.ElementsMatch(t, []vault.CellID{0, 2}, slices.Collect(maps.Keys(chosen)))
		require.InEpsilon(t, sources/3, chosen[2], 0.1)
	})
}

func TestASourceKeepsToOneCellUntilThatIsMuchFuller(t *testing.T) {
	const cells, room = 6, 1 << 30
	withPackCells(t, cells, func(t *testing.T, c *packstest.Cluster) {
		node := c.Nodes[0]
		for i := range 20 {
			source := fmt.Sprint("laptop-", i)
			usual := node.BatchCell(source)
			require.Equal(t, usual, c.Nodes[1].BatchCell(source))
			for cell := range vault.CellID(cells) {
				node.SetFree(cell, room)
			}
			node.SetFree(usual, room*9/10)
			require.Equal(t, usual, node.BatchCell(source))
			node.SetFree(usual, room*8/10)
			require.NotEqual(t, usual, node.BatchCell(source))
			node.SetFree(usual, room)
			require.Equal(t, usual, node.BatchCell(source))
		}
	})
}

func crowd(number int) (sources []string) {
	for member := range 20 {
		sources = append(sources, fmt.Sprint("laptop-", number, "-", member))
	}
	return sources
}

func TestCrowdsFillOneCellAtATimeAndAllEvenly(t *testing.T) {
	const cells, stintsEach, packsInStint = 5, 3, packs.StintBytes / packs.FullBytes
	withPackCells(t, cells, func(t *testing.T, c *packstest.Cluster) {
		node, counts := c.Nodes[0], make([]int, cells)
		var order []vault.CellID
		for group := range cells * stintsEach * packsInStint {
			cell := node.BatchCell(crowd(group)...)
			node.CountInStint(cell, packs.FullBytes)
			counts[cell]++
			order = append(order, cell)
		}
		require.Equal(t, slices.Repeat([]int{stintsEach * packsInStint}, cells), counts)
		require.Len(t, slices.Compact(order), cells*stintsEach)
	})
}

func TestAStintEndsWithItsLastPackOrOnceItsCellIsMuchFuller(t *testing.T) {
	const cells, room = 4, 1 << 30
	withPackCells(t, cells, func(t *testing.T, c *packstest.Cluster) {
		node := c.Nodes[0]
		last := node.NewGroupPack(crowd(0))
		node.CountInStint(last.Cell(), packs.StintBytes-1)
		require.Equal(t, last.Cell(), node.BatchCell(crowd(1)...))
		_, err := node.Store(last, packstest.RandomChunks(1, 100))
		require.NoError(t, err)
		next := node.BatchCell(crowd(2)...)
		require.Equal(t, (last.Cell()+1)%cells, next)

		for cell := range vault.CellID(cells) {
			node.SetFree(cell, room)
		}
		node.SetFree(next, room*8/10)
		require.Equal(t, (next+1)%cells, node.BatchCell(crowd(3)...))
	})
}

func TestALoneSourceFollowsTheStintInARush(t *testing.T) {
	withPackCells(t, 6, func(t *testing.T, c *packstest.Cluster) {
		node := c.Nodes[0]
		filling := node.BatchCell(crowd(0)...)
		node.Disk().Clients.BusyFor(time.Second)
		for _, source := range crowd(1) {
			require.Equal(t, filling, node.BatchCell(source))
		}
	})
}
