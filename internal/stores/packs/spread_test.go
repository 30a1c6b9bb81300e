package packs_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestSmallBackupsGoToTheirOwnCellAndAPartnerThatTakesPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 4)
		synctest.Wait()
		*c.Net.Map.Cells[1], *c.Net.Map.Cells[2] = site.Cell{Joining: true, HoldsPacks: true}, site.Cell{Joining: true, HoldsPacks: true}
		c.Net.Map.Cells[3].Joining = true
		const draws = 3000
		chosen := map[vault.CellID]int{}
		for range draws {
			chosen[c.Nodes[0].BatchCell()]++
		}
		require.Len(t, chosen, 2)
		require.NotContains(t, chosen, vault.CellID(3))
		require.InEpsilon(t, draws/3, chosen[0], 0.3)
	})
}

func TestSmallPacksKeepToOnePartnerUntilItIsMuchFuller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cells, room = 6, 1 << 30
		c := packstest.New(t, cells)
		synctest.Wait()
		for _, cell := range c.Net.Map.Cells[1:] {
			*cell = site.Cell{Joining: true, HoldsPacks: true}
		}
		partnerOf := func(node *packstest.Node) vault.CellID {
			chosen := map[vault.CellID]bool{}
			for range 10 * cells {
				chosen[node.BatchCell()] = true
			}
			delete(chosen, 0)
			require.Len(t, chosen, 1)
			return slices.Collect(maps.Keys(chosen))[0]
		}
		node := c.Nodes[0]
		require.Equal(t, partnerOf(node), partnerOf(c.Nodes[1]))

		filled := map[vault.CellID]bool{}
		for cell := range vault.CellID(cells) {
			node.SetFree(cell, room)
		}
		for range cells - 1 {
			partner := partnerOf(node)
			require.False(t, filled[partner])
			node.SetFree(partner, room*9/10)
			require.Equal(t, partner, partnerOf(node))
			node.SetFree(partner, room*8/10)
			filled[partner] = true
		}
	})
}
