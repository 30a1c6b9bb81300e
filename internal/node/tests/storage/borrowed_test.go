package storage_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Each backup is one Put, large enough to be borrowed, that is answered before its chunks are stored.
// The next Put gets its memory.
func TestR1_APutThatIsAnsweredAheadKeepsItsBytes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // a pool keeps buffers for each processor
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		own := c.Client(nodetest.SiteNames[0])
		require.NoError(t, own.WaitHealthy(t.Context(), nodetest.Patience))
		for _, m := range c.Machines { // so that chunks wait in open packs while others are flushed
			m.Process.Ailing.Store(&nodetest.Ailment{Sync: 20 * time.Millisecond})
		}
		const size = 280 << 10
		var backups errgroup.Group
		saved := make([]*stage.Saved, 64)
		for i := range saved {
			m := fleet.New(1, 0, fleet.Databases).Machines[0]
			m.Files = []fleet.File{{Path: "file", Data: nodetest.NoiseBytes(uint64(i), size), Inode: 100, Night: 1}}
			time.Sleep(3 * time.Millisecond)
			backups.Go(func() error {
				result, err := own.Backup(t.Context(), client.FromFS(m), client.BackupOptions{Source: fmt.Sprint("laptop-", i)})
				if err == nil {
					assert.Less(t, result.SentBytes, uint64(2*size), "it was sent again")
					saved[i] = &stage.Saved{ID: result.ID, Machine: m, Digest: m.Digest()}
				}
				return err
			})
		}
		require.NoError(t, backups.Wait())
		for _, name := range nodetest.SiteNames {
			reader := c.Client(name)
			for _, one := range saved {
				_, err := stage.Verify(t.Context(), reader, one, client.ReadOptions{})
				require.NoError(t, err)
			}
		}
	})
}
