package olddisks_test

import (
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Three nodes of a cell of eight answer, but never have a leader. So would a whole cell that is slow to start.
func TestR16_ARolledBackCellHeedsATwinThatHasNoLeader(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "later": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { rollBackBesideAWeakTwin(t, delay) })
		})
	}
}

func rollBackBesideAWeakTwin(t *testing.T, delay time.Duration) {
	c, random, ctx := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 2}), rand.New(rand.NewPCG(1, 1)), t.Context()
	defer c.Close()
	admin, east, west := c.Client(""), c.Site(0), c.Site(1)
	require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
	save := func(source string) client.BackupID {
		saved, err := admin.Backup(ctx, nodetest.Noise(uint64(len(source)), 9<<10), client.BackupOptions{Source: source})
		require.NoError(t, err)
		return saved.ID
	}
	doomed, kept := save("doomed"), save("kept")
	var images []*disktest.Disk
	c.CutPower(east, 100, random)
	for _, m := range east {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	c.Start(east)
	require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
	_, err := admin.Erase(ctx, doomed)
	require.NoError(t, err)
	_, err = admin.Lock(ctx, kept, client.Span{Duration: time.Hour})
	require.NoError(t, err)
	time.Sleep(5 * time.Second)

	c.CutPower(c.Machines, 100, random)
	for i, m := range east {
		m.Disk = images[i]
	}
	c.Start(east)
	time.Sleep(delay)
	c.Start(west[:3])
	if delay > 0 {
		time.Sleep(3 * time.Second) // east dials the nodes that were down only so often
	}
	reader := c.Client(nodetest.SiteNames[0])
	require.ErrorIs(t, reader.WriteTar(ctx, io.Discard, doomed, client.ReadOptions{}, nil), client.NotFound)
	require.NoError(t, reader.WriteTar(ctx, io.Discard, kept, client.ReadOptions{}, nil))
	var listed []client.BackupID
	for b, err := range reader.List(ctx, "") {
		require.NoError(t, err)
		require.NotZero(t, b.LockedUntil)
		listed = append(listed, b.ID)
	}
	require.Equal(t, []client.BackupID{kept}, listed)

	c.Start(west[3:])
	require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
}
