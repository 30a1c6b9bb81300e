package limits_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// queued makes a disk's reads of shards and its syncs wait their turn in one queue, once they take any time.
func queued(disk vfs.FS, each *atomic.Int64) vfs.FS {
	var mu sync.Mutex
	var free time.Time
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads := op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, nodetest.ShardDir)
		// The databases sync under locks, which would stop simulated time.
		database := strings.HasPrefix(op.Path, "/data/index") || strings.HasPrefix(op.Path, "/data/cell/state")
		syncs := !database && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData)
		if takes := time.Duration(each.Load()); takes > 0 && (reads || syncs) {
			mu.Lock()
			wait := max(time.Until(free), 0) + takes
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
		}
		return nil
	}))
}

func TestLI9_BusyDisksOnlySlowACrowdOfRestores(t *testing.T) {
	const servers = 64
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var each atomic.Int64
		c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: func(disk vfs.FS) vfs.FS { return queued(disk, &each) }})
		defer c.Close()
		admin := c.Client("east")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		var ids [servers]client.BackupID
		for i := range ids {
			options := client.BackupOptions{Source: fmt.Sprint("server", i)}
			saved, err := admin.Backup(t.Context(), nodetest.Noise(uint64(i), 300<<10), options)
			require.NoError(t, err)
			ids[i] = saved.ID
		}
		each.Store(int64(time.Second / 2))
		defer each.Store(0)
		all := crowd{&c.Network, servers, 10 * time.Minute}
		err := all.run(c, func(ctx context.Context, machine *client.Client, i int) error {
			return machine.WriteFile(ctx, io.Discard, ids[i], "data", client.ReadOptions{})
		})
		require.NoError(t, err)
	})
}
