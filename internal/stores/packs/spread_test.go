package packs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestSmallBackupsFillEveryCellThatTakesPacks(t *testing.T) {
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
		require.Len(t, chosen, 3)
		for _, count := range chosen {
			require.InEpsilon(t, draws/3, count, 0.3)
		}
	})
}
