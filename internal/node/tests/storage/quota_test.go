package storage_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestBackupsThatWereRemovedDidNotFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		admin := c.Client(nodetest.SiteNames[0])
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		require.NoError(t, admin.SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: 200 << 10}))
		for seed := range uint64(70) {
			saved, err := admin.Backup(t.Context(), nodetest.Noise(seed, 120<<10), client.BackupOptions{Source: "scratch"})
			require.NoError(t, err)
			_, err = admin.Erase(t.Context(), saved.ID)
			require.NoError(t, err)
		}
	})
}

// stallCleanup leaves an interrupted backup's chunks on the disks, and a sleeping client that keeps cleanup from freeing them.
func stallCleanup(t *testing.T, shape nodetest.Shape, test func(t *testing.T, admin *client.Client)) {
	synctest.Test(t, func(t *testing.T) {
		shape.UploadTimeout = time.Duration(site.DefaultSettings().UploadTimeout)
		c := nodetest.NewClusterOf(t, shape)
		defer c.Close()
		admin := c.Client(nodetest.SiteNames[0])
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		interrupt(c, "interrupted", 1, true)
		l := startLaptop(c)
		wake := l.Mute()
		began := time.Now()
		test(t, admin)
		require.Less(t, time.Since(began), time.Minute)
		wake()
		require.NoError(t, l.finish())
	})
}

func TestASourceAtItsQuotaHoldsUpNoOther(t *testing.T) {
	stallCleanup(t, nodetest.Shape{Capacity: 5 << 20}, func(t *testing.T, admin *client.Client) {
		require.NoError(t, admin.SetQuota(t.Context(), client.Quota{Sources: "greedy", Bytes: 1 << 20}))
		_, err := admin.Backup(t.Context(), nodetest.Noise(2, 2<<20), client.BackupOptions{Source: "greedy"})
		require.ErrorIs(t, err, client.Full)
		_, err = admin.Backup(t.Context(), nodetest.Noise(3, 2<<20), client.BackupOptions{Source: "other"})
		require.NoError(t, err)
	})
}

func TestBackupsThatFitDoNotWaitForCleanup(t *testing.T) {
	var filled atomic.Bool
	shape := nodetest.Shape{Mount: func(disk vfs.FS) vfs.FS { return sharedDisk{disk, &filled} }}
	stallCleanup(t, shape, func(t *testing.T, admin *client.Client) {
		filled.Store(true)
		time.Sleep(time.Second)
		time.AfterFunc(5*time.Second, func() { filled.Store(false) })
		for seed, source := range []string{"waits for room", "comes later"} {
			_, err := admin.Backup(t.Context(), nodetest.Noise(2+uint64(seed), 2<<20), client.BackupOptions{Source: source})
			require.NoError(t, err)
		}
	})
}
