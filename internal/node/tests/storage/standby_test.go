package storage_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withoutStandby keeps the standby index from opening, so that a fault can store many chunks twice.
func withoutStandby(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, "standby/entries") {
			return syscall.EIO
		}
		return nil
	}))
}

func TestChunksAreKeptOnceWithNodesDownAtBothSites(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const size = 2 << 20
		c := o.Cluster
		o.Save(nodetest.Noise(1, size), client.BackupOptions{Source: "first"})
		down := []*nodetest.Machine{c.Site(0)[5], c.Site(0)[6], c.Site(1)[5]}
		c.CutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(nodetest.SettleTime)
		o.Save(nodetest.Noise(1, size), client.BackupOptions{Source: "second"})
		for _, source := range []string{"third", "fourth"} {
			o.Save(nodetest.Noise(2, size), client.BackupOptions{Source: source})
		}
		c.Start(down)
		time.Sleep(time.Minute) // until the owners have heard what they missed
		require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		_, err := o.GC(o.Ctx)
		require.NoError(o, err)
		status, err := o.Status(o.Ctx)
		require.NoError(o, err)
		for _, at := range status.Sites {
			require.Zero(o, at.DuplicateChunks, at.Name)
		}
	})
}

// duplicatesWithTwoDownAtEachSite saves some bytes, and has them saved again while those nodes are down.
func duplicatesWithTwoDownAtEachSite(o nodetest.Office, saveAgain func(data []byte)) uint64 {
	const size = 12 << 20
	c := o.Cluster
	o.Save(nodetest.Noise(1, size), client.BackupOptions{Source: "first"})
	time.Sleep(time.Minute) // until the hubs have forgotten it
	down := slices.Concat(c.Site(0)[6:], c.Site(1)[6:])
	c.CutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
	time.Sleep(5 * time.Second)
	saveAgain(nodetest.NoiseBytes(1, size))
	c.Start(down)
	time.Sleep(time.Minute)
	_, err := o.GC(o.Ctx)
	require.NoError(o, err)
	status, err := o.Status(o.Ctx)
	require.NoError(o, err)
	return status.Sites[0].DuplicateChunks
}
