//go:build unix

package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestStatusSaysSoWhileFoldersThatFailTheirWritesStopBackups(t *testing.T) {
	for what, folder := range map[string]string{"keys": "/data/keys", "shards": nodetest.ShardDir} {
		t.Run(what, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				east := o.Cluster.Site(0)
				for _, m := range east[5:] {
					m.Process.Ailing.Store(&nodetest.Ailment{Broken: folder})
				}
				ctx, cancel := context.WithTimeout(o.Ctx, 5*time.Second)
				defer cancel()
				_, err := o.Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "s"})
				require.Error(t, err)
				status, err := o.Status(o.Ctx)
				require.NoError(t, err)
				require.False(t, status.Writable)
				require.Zero(t, status.Sites[0].FailuresTolerated)
				require.Contains(t, status.Problems, east[5].Config.Self().Name+": It cannot store "+what+": injected error")

				o.Cluster.Ail(nil)
				require.NoError(t, o.WaitHealthy(o.Ctx, nodetest.Patience))
				o.Cluster.SaveVictim("s")
			})
		})
	}
}

func TestStatusIsWritableOnlyWhileEnoughNodesCanMarkABackup(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		for _, failed := range []int{4, 5} {
			for _, m := range o.Cluster.Site(0)[:failed] {
				m.Process.Ailing.Store(&nodetest.Ailment{Broken: nodetest.StateDir})
			}
			time.Sleep(nodetest.SettleTime)
			ctx, cancel := context.WithTimeout(o.Ctx, 10*time.Second)
			_, saveErr := o.Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "s"})
			cancel()
			status, err := o.Status(o.Ctx)
			require.NoError(t, err)
			require.Equal(t, failed == 4, saveErr == nil, saveErr)
			require.Equal(t, failed == 4, status.Writable)
		}
	})
}
