package limits_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestLI4_ABackupThatMayParkDoesNotWaitOutACutInItsCommit(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.CutAtTheDecision(false)
		ctx, cancel := context.WithTimeout(t.Context(), 80*time.Second)
		defer cancel()
		_, _ = c.Client("east").Backup(ctx, nodetest.Noise(1, 600<<10), client.BackupOptions{Source: "db", Park: true})
		require.NoError(t, ctx.Err(), "a backup that may park is parked or ends within 80 s of a cut")
	})
}

// The comparison of a few backups is quick, so its digests are held for as long as that of 1.3 million took.
func TestLI8_RestoresWaitWhileTheSecondSiteReturns(t *testing.T) {
	const comparison = 73 * time.Second
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "server")
		c.Halt(c.Machines)
		c.Boot(c.At(nodetest.West))
		c.Await("west restores alone", func() bool { return c.ReadAt("west", id) == nil })

		compared, cancel := context.WithTimeout(t.Context(), comparison)
		defer cancel()
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "rebuild.summary-digests" {
				return call.Until(compared.Done())
			}
			return call.Send()
		})
		c.Boot(c.At(nodetest.East))
		var err error
		for err == nil && compared.Err() == nil {
			time.Sleep(time.Second)
			err = c.ReadAt("", id)
		}
		require.NoError(t, err)
	})
}
