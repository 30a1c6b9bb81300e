//go:build unix

package shapes_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withLostKey runs a test once a backup's key is known to be lost.
func withLostKey(t *testing.T, test func(t *testing.T, s *nodetest.Steered, lost client.BackupID)) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		lost := s.Save("east", "server")
		s.Halt(s.Machines)
		for _, m := range slices.Concat(s.Site(0)[:5], s.Site(1)[:5]) {
			require.NoError(t, m.Disk.RemoveAll("/data/keys"))
		}
		s.BootAndSettle(s.Machines)
		test(t, s, lost)
	})
}

func TestR21_FindGoesOnPastALostBackup(t *testing.T) {
	withLostKey(t, func(t *testing.T, s *nodetest.Steered, lost client.BackupID) {
		next := s.Save("east", "server")
		var found []client.BackupID
		err := s.Client("").Find(t.Context(), "*", client.FindOptions{}, func(b *client.Listing, _ *client.Entry) error {
			found = append(found, b.ID)
			return nil
		})
		require.ErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, lost.String())
		require.Equal(t, []client.BackupID{next}, slices.Compact(found))
	})
}

func TestR21_ANodeWithAShardOfALostKeyLeavesOnTheOperatorsWord(t *testing.T) {
	withLostKey(t, func(t *testing.T, s *nodetest.Steered, lost client.BackupID) {
		var holders []uint32
		s.View(s.Machines[0], func(r rsm.Reader) { holders = catalog.GetBackup(r, lost).Wraps[0].Nodes })
		id := slices.Max(holders)
		s.Boot(s.Reshape(s.WithNodes(&client.Reshaping{Drain: []uint32{id}}, 0, 0, 1)))
		time.Sleep(nodetest.SettleTime)
		s.RequireProblem("", "stop it and run node remove --accept-loss")
		s.Halt(s.Machines[id-1:][:1])
		s.Reshape(&client.Reshaping{Drain: []uint32{id}, AcceptLoss: true})
		require.Len(t, s.Secrets.Map.Nodes, len(s.Machines)-1)
	})
}

func TestKE10_AKeyThatBothSitesHaveLostHoldsUpNoReplacement(t *testing.T) {
	withLostKey(t, func(t *testing.T, s *nodetest.Steered, _ client.BackupID) {
		whole := s.Save("east", "ward")
		replaceWestUnlessMoreIsLost(s)
		require.NoError(t, s.ReadAt("east", whole))
	})
}

func TestKE10_ChunksThatBothSitesHaveLostHoldUpNoReplacement(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("").Backup(t.Context(), nodetest.Noise(1, 200<<10), client.BackupOptions{Source: "server"})
		require.NoError(t, err)
		s.Halt(s.Machines)
		for _, m := range slices.Concat(s.Site(0)[:5], s.Site(1)[:5]) {
			require.NoError(t, m.Disk.RemoveAll("/data/shards"))
		}
		s.BootAndSettle(s.Machines)
		s.Await("the loss is logged", func() (logged bool) {
			s.View(s.Machines[0], func(r rsm.Reader) { logged = packdir.Sum(r).LostPacks > 0 })
			return logged
		})
		time.Sleep(nodetest.SettleTime)
		whole := s.Save("east", "ward")
		replaceWestUnlessMoreIsLost(s)
		require.NoError(t, s.ReadAt("east", whole))
	})
}

// replaceWestUnlessMoreIsLost first shows that the old loss hides no new one.
func replaceWestUnlessMoreIsLost(s *nodetest.Steered) {
	for source := "a"; len(source) < 30; source += "a" {
		s.Save("east", source)
	}
	time.Sleep(nodetest.SettleTime) // for the merging of those packs
	hit := holdersOfASoundPack(s)[:3]
	s.Halt(s.Site(1))
	s.Halt(hit)
	time.Sleep(nodetest.SettleTime)
	requireWestStays(s)

	s.BootAndSettle(hit)
	s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
}

// holdersOfASoundPack returns east's machines that have the shards of the newest pack which has chunks and has lost none.
func holdersOfASoundPack(s *nodetest.Steered) (holders []*nodetest.Machine) {
	var nodes []uint32
	s.View(s.Machines[0], func(r rsm.Reader) {
		for p := range packdir.Stored(r) {
			if p.LostSlots().Empty() && !p.KeptSlots().Empty() {
				nodes = p.Stripe.Nodes
			}
		}
	})
	require.NotEmpty(s.T, nodes)
	for _, id := range nodes {
		holders = append(holders, s.Machines[id-1])
	}
	return holders
}
