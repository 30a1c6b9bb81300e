package node_test

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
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
	inOffice(t, func(o office) {
		const size = 2 << 20
		c := o.cluster
		o.save(noise(1, size), client.BackupOptions{Source: "first"})
		down := []*machine{c.site(0)[5], c.site(0)[6], c.site(1)[5]}
		c.cutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(settleTime)
		o.save(noise(1, size), client.BackupOptions{Source: "second"})
		for _, source := range []string{"third", "fourth"} {
			o.save(noise(2, size), client.BackupOptions{Source: source})
		}
		c.start(down)
		time.Sleep(time.Minute) // until the owners have heard what they missed
		require.NoError(o, o.WaitHealthy(o.ctx, patience))
		_, err := o.GC(o.ctx)
		require.NoError(o, err)
		status, err := o.Status(o.ctx)
		require.NoError(o, err)
		for _, at := range status.Sites {
			require.Zero(o, at.DuplicateChunks, at.Name)
		}
	})
}
