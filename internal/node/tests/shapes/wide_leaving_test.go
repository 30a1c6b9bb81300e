//go:build unix

package shapes_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// spareInWideCell is how many nodes may leave a full cell that has wide packs. A key can lose only two shards.
const spareInWideCell = config.MaxCellNodes - 12

func TestR14_NoNodeLeavesACellWithWidePacksWithTheKeyOfACommit(t *testing.T) {
	for name, race := range map[string]func(*testing.T, *nodetest.Steered){
		"a commit that waits": func(t *testing.T, s *nodetest.Steered) {
			removeDuringACommit(t, s, true, spareInWideCell)
		},
		"a late commit": removeSpareNodesDuringALateCommit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
				s.BootAndSettle(s.Reshape(s.WithNodes(new(client.Reshaping), 0, 0, spareInWideCell)))
				s.BootAndSettle(s.Reshape(s.WithNodes(new(client.Reshaping), 1, 0, spareInWideCell)))
				s.Healthy()
				race(t, s)
				require.Positive(t, widePacksAt(s, 0))
				require.Positive(t, widePacksAt(s, 1))
				requireAllDataReads(s, 1)
			})
		})
	}
}

func removeSpareNodesDuringALateCommit(t *testing.T, s *nodetest.Steered) {
	named := lateCatalogCommand(func(c *catalog.Command) []*catalog.Wrap { return c.GetCommit().GetBackup().GetWraps() })
	gone := removeHoldersOf(t, s, func(p *nodetest.Proposal) []uint32 {
		others := slices.DeleteFunc(named(p), func(node uint32) bool { return node == p.From.Config.Self().Id })
		return others[:min(len(others), spareInWideCell)]
	})
	saved, err := s.Client("east").Backup(t.Context(), nodetest.Noise(7, 4<<20), client.BackupOptions{Source: "late"})
	require.NoError(t, err)
	requireKeyOnMembers(t, s, saved.ID)
	requireBothSitesRead(t, s, saved.ID, gone)
}
