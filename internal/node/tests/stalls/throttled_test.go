package stalls_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// throttled is a disk that takes its time over each byte of a shard.
type throttled struct {
	vfs.FS
	perByte *atomic.Int64 // a time.Duration
}

func (d throttled) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(name, "/data/shards/") {
		return file, err
	}
	return throttledFile{file, d.perByte}, nil
}

type throttledFile struct {
	vfs.File
	perByte *atomic.Int64
}

func (f throttledFile) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(int64(len(p)) * f.perByte.Load()))
	return f.File.Write(p)
}

// The disks need 100 seconds for all the packs, and more than a write's 20 for one pack from each node.
// A client that gives up comes again, as its timer would.
func TestBackupsFinishOnDisksThatCannotTakeThemAllAtOnce(t *testing.T) {
	const backups, bytesPerSecond = 24, 50_000
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var perByte atomic.Int64
		c := nodetest.NewClusterOf(t, nodetest.Shape{
			UploadTimeout: 5 * time.Minute, Mount: func(disk vfs.FS) vfs.FS { return throttled{disk, &perByte} },
		})
		defer c.Close()
		user := c.Client("east")
		require.NoError(t, user.WaitHealthy(t.Context(), nodetest.Patience))
		perByte.Store(int64(time.Second / bytesPerSecond))
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Minute)
		defer cancel()
		var all sync.WaitGroup
		outcomes := make([]error, backups)
		for i := range uint64(backups) {
			all.Go(func() {
				for again := true; again; again = errors.Is(outcomes[i], client.Unavailable) && ctx.Err() == nil {
					_, outcomes[i] = user.Backup(ctx, nodetest.Noise(i, 1100<<10), client.BackupOptions{Source: fmt.Sprint("laptop", i)})
				}
			})
		}
		all.Wait()
		perByte.Store(0)
		require.NoError(t, errors.Join(outcomes...))
	})
}

// Shards no longer make a sync so slow, but a failing disk or another program on it can.
func TestKnownBug_P23_NoBackupFinishesIfEachSyncOfTheLogTakesHalfAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		c.Ail(&nodetest.Ailment{Sync: 30 * time.Second})
		_, err := c.Client("east").Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
		c.Ail(nil)
		knowntest.Expect(t, err == nil, "a backup does not fail because nodes are slow")
	})
}
