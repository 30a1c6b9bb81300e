//go:build unix

package storage_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const slotsPath = "/data/keys/slots"

// withFailingSlots gives a test a backup, and a way to have one kind of call fail on some machines' slots. With no machines, none does.
func withFailingSlots(t *testing.T, test func(s *nodetest.Steered, id client.BackupID, fail func(errorfs.OpKind, []*nodetest.Machine))) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
		var failing sync.Map // of disks
		s.Halt(s.Machines)
		s.Mount = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if kind, fails := failing.Load(disk); fails && kind == op.Kind && op.Path == slotsPath {
					return syscall.EIO
				}
				return nil
			}))
		}
		s.BootAndSettle(s.Machines)
		test(s, s.Save("", "server"), func(kind errorfs.OpKind, machines []*nodetest.Machine) {
			failing.Clear()
			for _, m := range machines {
				failing.Store(vfs.FS(m.Disk), kind)
			}
		})
	})
}

func keyHolders(s *nodetest.Steered, id client.BackupID, at int) (holders []*nodetest.Machine) {
	s.ViewCurrent(s.Site(at)[0], func(r rsm.Reader) {
		for _, node := range catalog.GetBackup(r, id).Wraps[at].Nodes {
			holders = append(holders, s.Machines[node-1])
		}
	})
	return holders
}

func statusOf(s *nodetest.Steered) *health.Cluster {
	status, err := s.Client("").Status(s.T.Context())
	require.NoError(s.T, err)
	return status
}

func TestR14_KeyShardsThatCannotBeReadAreMadeAgainElsewhere(t *testing.T) {
	withFailingSlots(t, func(s *nodetest.Steered, id client.BackupID, fail func(errorfs.OpKind, []*nodetest.Machine)) {
		failed := keyHolders(s, id, 0)[:2]
		fail(errorfs.OpFileReadAt, failed)
		require.Zero(s.T, s.Damaged(true))
		time.Sleep(nodetest.SettleTime)
		require.NotEqual(s.T, health.Healthy, statusOf(s).Verdict)
		holders := keyHolders(s, id, 0)
		require.False(s.T, slices.Contains(holders, failed[0]) || slices.Contains(holders, failed[1]))
		fail(0, nil)
		s.Healthy()
	})
}

func TestR14_ReadsThatFailForAWhileLoseNoKey(t *testing.T) {
	withFailingSlots(t, func(s *nodetest.Steered, id client.BackupID, fail func(errorfs.OpKind, []*nodetest.Machine)) {
		fail(errorfs.OpFileReadAt, s.Machines)
		require.ErrorIs(s.T, s.ReadAt("", id), client.Unavailable)
		time.Sleep(nodetest.SettleTime)
		require.NotContains(s.T, []health.Verdict{health.Healthy, health.DataLost}, statusOf(s).Verdict)
		fail(0, nil)
		s.Healthy()
		require.NoError(s.T, s.ReadAt("east", id))
	})
}

func TestKeySlotsThatFailTheirWritesAreNotCalledWritable(t *testing.T) {
	withFailingSlots(t, func(s *nodetest.Steered, _ client.BackupID, fail func(errorfs.OpKind, []*nodetest.Machine)) {
		fail(errorfs.OpFileWriteAt, s.Site(0)[:3])
		ctx, cancel := context.WithTimeout(s.T.Context(), 3*time.Second)
		defer cancel()
		_, err := s.Client("").Backup(ctx, nodetest.Text("file"), client.BackupOptions{Source: "other"})
		require.Error(s.T, err)
		time.Sleep(nodetest.SettleTime)
		require.False(s.T, statusOf(s).Writable)
		fail(0, nil)
		s.Healthy()
		s.Save("", "other")
	})
}

func TestR14_ACheckOfTheDataReadsEveryShardOfAKey(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("", "server")
		for range 8 { // an ordinary read meets a given shard by chance
			before := keyHolders(s, id, 0)
			requireCheckMends(s, id, before[rand.N(len(before))])
		}
	})
}

// After a long entry, followers rest before they apply the next.
func TestR14_ACheckOfTheDataMissesNoKeyShardOnANodeThatLags(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		for range 4 { // by chance the victim has a reason to catch up
			time.Sleep(time.Second)
			propose(s, s.Machines[0], rsm.Rehearse, make([]byte, 8<<10))
			synctest.Wait()
			id := s.Save("east", "server")
			requireCheckMends(s, id, slices.MaxFunc(keyHolders(s, id, 0), func(a, b *nodetest.Machine) int { return cmp.Compare(a.Config.ID, b.Config.ID) }))
		}
	})
}

func TestR14_ACheckOfTheDataReachesTheKeyShardsOfAFrozenNodeWhenItWakes(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "server")
		time.Sleep(nodetest.SettleTime)
		victim := slices.MaxFunc(keyHolders(s, id, 0), func(a, b *nodetest.Machine) int { return cmp.Compare(a.Config.ID, b.Config.ID) })
		wipeSlots(s, victim)
		resume := victim.Process.Mute()
		time.Sleep(4 * time.Second)
		require.Zero(t, s.Damaged(true))
		resume()
		time.Sleep(nodetest.SettleTime)
		requireHealthyWithEveryShard(s, id)
	})
}

// requireCheckMends wipes a holder's first slots. After a check, the cluster must not be healthy until every holder has a shard.
func requireCheckMends(s *nodetest.Steered, id client.BackupID, victim *nodetest.Machine) {
	wipeSlots(s, victim)
	require.Zero(s.T, s.Damaged(true))
	requireHealthyWithEveryShard(s, id)
}

func wipeSlots(s *nodetest.Steered, victim *nodetest.Machine) {
	file, err := victim.Disk.OpenReadWrite(slotsPath, vfs.WriteCategoryUnspecified)
	require.NoError(s.T, err)
	_, err = file.WriteAt(make([]byte, 16*keys.SlotSize), 0)
	require.NoError(s.T, err)
	require.NoError(s.T, file.Close())
}

func requireHealthyWithEveryShard(s *nodetest.Steered, id client.BackupID) {
	s.Healthy()
	for _, m := range keyHolders(s, id, 0) {
		file, err := m.Disk.Open(slotsPath)
		require.NoError(s.T, err)
		held, err := io.ReadAll(file)
		require.NoError(s.T, err)
		require.NoError(s.T, file.Close())
		require.True(s.T, bytes.Contains(held, id[:]), "%s has no shard", m.Config.Self().Name)
	}
}
