//go:build unix

package storage_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestS16_SmallBackupsThatRaceOnSlowDisksLeaveOneCopy(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		racers := make([]*client.Client, 12)
		for i := range racers {
			racers[i] = o.Cluster.Client(nodetest.SiteNames[i%2])
		}
		for i, m := range o.Cluster.Machines {
			m.Process.Ailing.Store(&nodetest.Ailment{Sync: time.Duration(60+i%8*20) * time.Millisecond})
		}
		for round := range uint64(6) {
			folder := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(folder, "file"), nodetest.NoiseBytes(round+1, 32<<10), 0o600))
			var racing errgroup.Group
			for i, racer := range racers {
				racing.Go(func() error {
					_, err := racer.Backup(o.Ctx, client.Paths(folder), client.BackupOptions{Source: fmt.Sprint("racer-", i)})
					return err
				})
			}
			require.NoError(t, racing.Wait())
		}
		o.Cluster.Ail(nil)
		_, err := o.GC(o.Ctx)
		require.NoError(t, err)
		status, err := o.Status(o.Ctx)
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].DuplicateChunks)
	})
}
