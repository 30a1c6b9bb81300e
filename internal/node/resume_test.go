package node_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

const interruptedBytes = 9 << 20

// interrupt starts a backup of noise that never ends, and then cancels it or cuts its client off.
func (c *cluster) interrupt(source string, seed uint64, politely bool) {
	l := &laptop{process: &process{Network: &c.network}, ended: make(chan error, 1)}
	rest, input := io.Pipe()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	own := c.clientOn(siteNames[0], l)
	go func() {
		data := io.MultiReader(bytes.NewReader(noiseBytes(seed, interruptedBytes)), rest)
		_, err := own.Backup(ctx, client.Stream("data", data), client.BackupOptions{Source: source})
		l.ended <- err
	}()
	if time.Sleep(1500 * time.Millisecond); !politely {
		time.Sleep(5 * time.Second)
		l.hangUp()
	}
	cancel()
	require.Error(c.t, <-l.ended)
	require.NoError(c.t, input.Close())
}

func (c *cluster) storedBytes() (bytes [2]uint64, cycle uint64) {
	status, err := c.client("").Status(c.t.Context())
	require.NoError(c.t, err)
	return [2]uint64{status.Sites[0].ChunkBytes, status.Sites[1].ChunkBytes}, min(status.Sites[0].CleanupCycle, status.Sites[1].CleanupCycle)
}

func TestAnInterruptedBackupResumesAfterRoutineCleanupButNotAfterGC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{cleanupInterval: 5 * time.Second})
		defer c.close()
		admin := c.client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		c.interrupt("polite", 1, true)
		c.interrupt("asleep", 2, false)
		_, began := c.storedBytes()
		for cycle := began; cycle < began+4; _, cycle = c.storedBytes() {
			_, err := admin.Backup(t.Context(), noise(100+cycle, 10), client.BackupOptions{Source: "busy"})
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
		}
		for listed, err := range admin.List(t.Context(), "") {
			require.NoError(t, err)
			require.Equal(t, "busy", listed.Source)
		}
		stored, _ := c.storedBytes()
		require.Greater(t, min(stored[0], stored[1]), uint64(interruptedBytes*2*9/10))

		again, err := admin.Backup(t.Context(), noise(2, interruptedBytes), client.BackupOptions{Source: "asleep"})
		require.NoError(t, err)
		require.Less(t, again.NewBytes, uint64(interruptedBytes/10))

		c.interrupt("still open", 3, false)
		_, err = admin.GC(t.Context())
		require.NoError(t, err)
		stored, _ = c.storedBytes()
		require.Less(t, max(stored[0], stored[1]), uint64(interruptedBytes*11/10))
		require.NoError(t, c.readAt(siteNames[1], again.ID))
	})
}

func TestAnInterruptedBackupCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{capacity: interruptedBytes / 4 * 3 / 2})
		defer c.close()
		admin := c.client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		c.interrupt("laptop", 1, true)
		saved, err := admin.Backup(t.Context(), noise(2, interruptedBytes*9/8), client.BackupOptions{Source: "server"})
		require.NoError(t, err)
		require.NoError(t, c.readAt(siteNames[1], saved.ID))

		_, err = admin.Backup(t.Context(), noise(3, 2*interruptedBytes), client.BackupOptions{Source: "one too many"})
		require.ErrorContains(t, err, "full")
	})
}

func TestClosingACaseEndsTheSparingInItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{cleanupInterval: 5 * time.Second})
		defer c.close()
		admin := c.client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		_, err := admin.Backup(t.Context(), text("other"), client.BackupOptions{Source: "ward-1"})
		require.NoError(t, err)
		c.interrupt("ward-1", 1, true)
		c.interrupt("office", 2, true)
		open, err := admin.OpenCase(t.Context(), "DSR", []string{"data"}, []string{"ward-*"}, time.Now())
		require.NoError(t, err)
		require.NoError(t, admin.CloseCase(t.Context(), open))
		time.Sleep(30 * time.Second)
		stored, _ := c.storedBytes()
		for _, bytes := range stored {
			require.InEpsilon(t, interruptedBytes, bytes, 0.1)
		}
	})
}
