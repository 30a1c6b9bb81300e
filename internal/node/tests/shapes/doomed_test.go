package shapes_test

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func replacing(s *nodetest.Steered, at vault.Site) *client.Reshaping {
	return s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, at, 0, config.MinCellNodes)
}

// rotUnseen overwrites the middle of each large file of shards on running machines.
func rotUnseen(t *testing.T, machines []*nodetest.Machine) {
	for _, m := range machines {
		names, err := m.Disk.List(nodetest.ShardDir)
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".seg" }) {
			file, err := m.Disk.OpenReadWrite(path.Join(nodetest.ShardDir, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			info, err := file.Stat()
			require.NoError(t, err)
			if info.Size() > 40<<10 {
				_, err = file.WriteAt(make([]byte, 20<<10), 15<<10)
				require.NoError(t, err)
			}
			require.NoError(t, file.Close())
		}
	}
}

func TestR8_ASiteIsNotReplacedWhileTheOtherHasRotThatNoReadHasMet(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := slices.Clone(s.Site(0)), s.Site(1), s.SaveVictim("records").ID
		s.Halt(east)
		time.Sleep(nodetest.SettleTime)
		rotUnseen(t, west)
		change := replacing(s, 0)
		_, err := s.Client("").Reshape(t.Context(), change)
		require.ErrorContains(t, err, "it cannot read chunks of 1 pack")

		// A large site is replaced before all is read. The old disks' shards then still mend the loss, as the runbook says.
		change.AcceptLoss = true
		added := s.Reshape(change)
		s.Boot(added)
		time.Sleep(2 * time.Minute)
		require.Error(t, s.ReadAt("", id))
		s.Halt(added)
		s.SwapData(added, nil)
		for i, m := range added {
			_, err := vfs.Clone(east[i].Disk, m.Disk, nodetest.ShardDir, nodetest.ShardDir, vfs.CloneSync)
			require.NoError(t, err)
		}
		s.Boot(added)
		time.Sleep(30 * time.Minute)
		s.RestoresVictim("east", id)
		s.RestoresVictim("west", id)
	})
}

func TestR8_AClientThatReachesASiteBehindACutDoesNotCallItLost(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "records")
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(nodetest.SettleTime)
		for _, site := range []string{"", "west"} {
			require.ErrorContains(t, s.Client(site).ConfirmLost(t.Context(), replacing(s, 0)), "cell 0 at east is working")
		}
		s.Halt(s.Site(0))
		require.NoError(t, s.Client("").ConfirmLost(t.Context(), replacing(s, 0)))
	})
}

func TestF383_ARottenPackDoesNotMakeASiteBehindACutLost(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.SaveVictim("records").ID
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(nodetest.SettleTime)
		rotUnseen(t, s.Site(0))
		_, err := s.Client("east").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
		require.Error(t, err)
		time.Sleep(nodetest.SettleTime)
		change := replacing(s, 0)
		for _, change.AcceptLoss = range []bool{false, true} {
			require.ErrorContains(t, s.Client("").ConfirmLost(t.Context(), change), "cell 0 at east is working")
		}
	})
}

func TestR15_NodesWipeTheKeysThatAReplacedNodeLeftOnTheirHost(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := slices.Clone(s.Site(0))
		folderOf := func(id vault.NodeID) string {
			return path.Join(nodetest.ApartKeyDir, fmt.Sprintf("keys-%x-%d", s.Secrets.Map.ClusterId, id))
		}
		s.Halt(east)
		for _, m := range east {
			m.Config.KeyDir = nodetest.ApartKeyDir
		}
		s.BootAndSettle(east)
		id, neighbour := s.Save("east", "records"), s.Site(1)[0].Config.ID
		s.Halt(east)
		s.SwapData(east, nil)
		spared := []string{folderOf(neighbour), folderOf(1000), path.Join(nodetest.ApartKeyDir, "keys-ffff-1")}
		added := s.Reshape(s.WithNodes(&client.Reshaping{Lost: true}, 0, 0, config.MinCellNodes))
		for i, m := range added {
			m.Config.KeyDir, m.Disk = nodetest.ApartKeyDir, east[i].Disk
			for _, dir := range spared {
				_, err := vfs.Clone(m.Disk, m.Disk, folderOf(east[i].Config.ID), dir, vfs.CloneSync)
				require.NoError(t, err)
			}
		}
		s.BootAndSettle(added)
		s.Healthy()
		for i, m := range added {
			require.False(t, keys.KeptIn(m.Disk, folderOf(east[i].Config.ID)))
			for _, dir := range spared {
				require.True(t, keys.KeptIn(m.Disk, dir), "%s is of a node that stays, of a newer map, or of another cluster", dir)
			}
		}
		require.NoError(t, s.ReadAt("east", id))
	})
}
