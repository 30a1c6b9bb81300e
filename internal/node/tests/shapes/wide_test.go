package shapes_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func saveLarge(s *nodetest.Steered, seed uint64) {
	_, err := s.Client("west").Backup(s.T.Context(), nodetest.Noise(seed, 6<<20), client.BackupOptions{Source: fmt.Sprint("large-", seed)})
	require.NoError(s.T, err)
}

func widePacksAt(s *nodetest.Steered, at int) uint64 {
	return healthyStatus(s.Cluster, s.Client("")).Sites[at].WidePacks
}

func requireAllDataReads(s *nodetest.Steered, backups int) {
	s.Healthy()
	checks, err := s.Client("").Check(s.T.Context(), true)
	require.NoError(s.T, err)
	require.Len(s.T, checks, vault.Sites)
	for _, check := range checks {
		require.NoError(s.T, check.Err)
		require.Zero(s.T, check.Damaged)
		require.EqualValues(s.T, backups, check.Backups)
	}
}

func TestACellKeepsTwelveNodesOnceItHasAWidePack(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		s.Reshape(&client.Reshaping{Drain: []uint32{12}})
		saveLarge(s, 1)
		require.Zero(t, widePacksAt(s, 1))

		s.BootAndSettle(s.Reshape(s.WithNodes(new(client.Reshaping), 0, 0, 1)))
		saveLarge(s, 2)
		require.Positive(t, widePacksAt(s, 0))
		_, err := s.Client("").Reshape(t.Context(), &client.Reshaping{Drain: []uint32{11}})
		require.ErrorIs(t, err, vault.Invalid)
		require.ErrorContains(t, err, "8+2 packs need 12")

		s.BootAndSettle(s.Reshape(s.WithNodes(&client.Reshaping{Drain: []uint32{11}}, 0, 0, 1)))
		requireAllDataReads(s, 2)
		require.Positive(t, widePacksAt(s, 0))
	})
}

func TestWidePacksOutlastPowerCutsAndRefillASiteOfEitherSize(t *testing.T) {
	t.Parallel()
	for _, size := range []int{config.MinCellNodes, 12} {
		nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
			east, west := slices.Clone(s.Site(0)), slices.Clone(s.Site(1))
			s.Save("west", "small")
			saveLarge(s, 1)
			s.Halt(west[9:])
			saveLarge(s, 2)
			s.BootAndSettle(west[9:])
			requireAllDataReads(s, 3)
			wide := widePacksAt(s, 0)
			require.Positive(t, wide)

			s.Halt(east)
			s.BootAndSettle(s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, size)))
			requireAllDataReads(s, 3)
			if size == config.MinCellNodes {
				wide = 0
			}
			require.Equal(t, wide, widePacksAt(s, 0))
		})
	}
}
