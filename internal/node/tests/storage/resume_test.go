package storage_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const interruptedBytes = 9 << 20

// interrupt starts a backup of noise that never ends, and then cancels it or cuts its client off.
func interrupt(c *nodetest.Cluster, source string, seed uint64, politely bool) {
	l := &laptop{Process: &nodetest.Process{Network: &c.Network}, ended: make(chan error, 1)}
	rest, input := io.Pipe()
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	own := c.ClientOn(nodetest.SiteNames[0], l)
	go func() {
		data := io.MultiReader(bytes.NewReader(nodetest.NoiseBytes(seed, interruptedBytes)), rest)
		_, err := own.Backup(ctx, client.Stream("data", data), client.BackupOptions{Source: source})
		l.ended <- err
	}()
	if time.Sleep(1500 * time.Millisecond); !politely {
		time.Sleep(5 * time.Second)
		l.hangUp()
	}
	cancel()
	require.NoError(c.T, input.CloseWithError(ctx.Err())) // the backup waits for its Read
	require.Error(c.T, <-l.ended)
}

func storedBytes(c *nodetest.Cluster) (bytes [2]uint64, cycle uint64) {
	status, err := c.Client("").Status(c.T.Context())
	require.NoError(c.T, err)
	return [2]uint64{status.Sites[0].ChunkBytes, status.Sites[1].ChunkBytes}, min(status.Sites[0].CleanupCycle, status.Sites[1].CleanupCycle)
}

func TestAnInterruptedBackupResumesAfterRoutineCleanupButNotAfterGC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{CleanupInterval: 5 * time.Second})
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		interrupt(c, "polite", 1, true)
		interrupt(c, "asleep", 2, false)
		_, began := storedBytes(c)
		for cycle := began; cycle < began+4; _, cycle = storedBytes(c) {
			_, err := admin.Backup(t.Context(), nodetest.Noise(100+cycle, 10), client.BackupOptions{Source: "busy"})
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
		}
		for listed, err := range admin.List(t.Context(), "") {
			require.NoError(t, err)
			require.Equal(t, "busy", listed.Source)
		}
		stored, _ := storedBytes(c)
		require.Greater(t, min(stored[0], stored[1]), uint64(interruptedBytes*2*9/10))

		again, err := admin.Backup(t.Context(), nodetest.Noise(2, interruptedBytes), client.BackupOptions{Source: "asleep"})
		require.NoError(t, err)
		require.Less(t, again.NewBytes, uint64(interruptedBytes/10))

		interrupt(c, "still open", 3, false)
		_, err = admin.GC(t.Context())
		require.NoError(t, err)
		stored, _ = storedBytes(c)
		require.Less(t, max(stored[0], stored[1]), uint64(interruptedBytes*11/10))
		require.NoError(t, c.ReadAt(nodetest.SiteNames[1], again.ID))
	})
}

func TestAnInterruptedBackupCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{Capacity: interruptedBytes / 4 * 3 / 2})
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		interrupt(c, "laptop", 1, true)
		saved, err := admin.Backup(t.Context(), nodetest.Noise(2, interruptedBytes*9/8), client.BackupOptions{Source: "server"})
		require.NoError(t, err)
		require.NoError(t, c.ReadAt(nodetest.SiteNames[1], saved.ID))

		_, err = admin.Backup(t.Context(), nodetest.Noise(3, 2*interruptedBytes), client.BackupOptions{Source: "one too many"})
		require.ErrorContains(t, err, "full")
	})
}

func TestClosingACaseEndsTheSparingInItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{CleanupInterval: 5 * time.Second})
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		_, err := admin.Backup(t.Context(), nodetest.Text("other"), client.BackupOptions{Source: "ward-1"})
		require.NoError(t, err)
		interrupt(c, "ward-1", 1, true)
		interrupt(c, "office", 2, true)
		open, err := admin.OpenCase(t.Context(), "DSR", []string{"data"}, []string{"ward-*"}, time.Now())
		require.NoError(t, err)
		require.NoError(t, admin.CloseCase(t.Context(), open))
		time.Sleep(30 * time.Second)
		stored, _ := storedBytes(c)
		for _, bytes := range stored {
			require.InEpsilon(t, interruptedBytes, bytes, 0.1)
		}
	})
}
