package room_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_Y3_OneMachineLocksMuchOfAnEmptyCluster(t *testing.T) {
	// Eight such nodes hold 128 MiB before coding, so the backups take a quarter of the site.
	const nodeBytes, backupBytes, backups = 24 << 20, 2 << 20, 16
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewClusterOf(t, nodetest.Shape{Capacity: nodeBytes})
		defer cluster.Close()
		o := nodetest.Office{T: t, Client: cluster.Client(""), Cluster: cluster, Ctx: t.Context()}
		require.NoError(t, o.WaitHealthy(o.Ctx, nodetest.Patience))
		greedy, options := o.As(nodetest.MachineNamed("greedy")), client.BackupOptions{Source: "greedy", Lock: client.Span{Years: 7}}
		var err error
		for seed := uint64(0); seed < backups && err == nil; seed++ {
			_, err = greedy.Backup(o.Ctx, nodetest.Noise(seed, backupBytes), options)
		}
		if err != nil {
			require.ErrorIs(t, err, client.Full)
		}
		knowntest.Expect(t, err != nil, "one machine without a quota cannot lock a quarter of a cluster for years")
	})
}
