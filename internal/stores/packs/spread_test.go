package packs

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestSmallBackupsFillEveryCellThatTakesPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4)
		synctest.Wait()
		*c.net.Map.Cells[1], *c.net.Map.Cells[2] = site.Cell{Joining: true, HoldsPacks: true}, site.Cell{Joining: true, HoldsPacks: true}
		c.net.Map.Cells[3].Joining = true
		const draws = 3000
		chosen := map[vault.CellID]int{}
		for range draws {
			chosen[c.nodes[0].BatchCell()]++
		}
		require.Len(t, chosen, 3)
		for _, count := range chosen {
			require.InEpsilon(t, draws/3, count, 0.3)
		}
	})
}
