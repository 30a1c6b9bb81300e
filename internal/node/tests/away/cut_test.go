package away_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const (
	runningBytes = 24 << 20
	runningRate  = 512 << 10
)

// backUpThroughCut sends a stream, which cannot be read again, and cuts the link for a while in its middle.
func backUpThroughCut(c nodetest.TwoSites, after, lasts time.Duration) (*client.BackupResult, error) {
	var cut sync.WaitGroup
	defer cut.Wait()
	cut.Go(func() {
		time.Sleep(after)
		nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
		time.Sleep(lasts)
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
	})
	return c.Client("").Backup(c.Ctx, nodetest.Noise(1, runningBytes), client.BackupOptions{Source: "dump", BytesPerSecond: runningRate})
}

func TestARunningBackupOutlastsACut(t *testing.T) {
	for _, lasts := range []time.Duration{25 * time.Second, 45 * time.Second, 5 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				saved, err := backUpThroughCut(c, 20*time.Second, lasts)
				require.NoError(t, err)
				c.Healthy()
				c.CollectGarbage()
				for _, name := range nodetest.SiteNames {
					nodetest.Restores(t, c.Client(name), saved.ID, nodetest.NoiseBytes(1, runningBytes))
				}
			})
		})
	}
}

func TestABackupThatEndsInACutWaitsToCommit(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		saved, err := c.Client("").Backup(c.Ctx, pausing(1, nodetest.ParkedBytes, func() {
			time.Sleep(10 * time.Second)
			nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
			time.AfterFunc(5*time.Minute, func() { nodetest.Join(c.At(nodetest.East), c.At(nodetest.West)) })
		}), client.BackupOptions{Source: "dump"})
		require.NoError(t, err)
		require.Equal(t, []client.BackupID{saved.ID}, c.Saved("west"))
		c.Restores("west", saved.ID, 1)
	})
}

func TestABackupThatALongerCutEndsIsResumed(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		_, err := backUpThroughCut(c, 40*time.Second, 7*time.Minute)
		require.ErrorIs(t, err, client.Unavailable)
		c.Healthy()
		saved, err := c.Client("").Backup(c.Ctx, nodetest.Noise(1, runningBytes), client.BackupOptions{Source: "dump"})
		require.NoError(t, err)
		require.Less(t, saved.SentBytes, uint64(runningBytes/3))
		require.Equal(t, []client.BackupID{saved.ID}, c.Saved("west"))
	})
}

func TestABackupWaitsNeitherForAnEarlierCutNorForAStoppedSite(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		fails := func(input client.Input) {
			began := time.Now()
			_, err := c.Client("east").Backup(c.Ctx, input, client.BackupOptions{Source: "dump"})
			require.ErrorIs(t, err, client.Unavailable)
			require.Less(t, time.Since(began), 90*time.Second)
		}
		_, err := c.Client("").Backup(c.Ctx, nodetest.Noise(1, runningBytes/2), client.BackupOptions{Source: "other"})
		require.NoError(t, err)
		c.Cut()
		fails(nodetest.Noise(1, runningBytes)) // of which the site has the first half
		c.Heal()
		fails(pausing(2, runningBytes, func() { time.Sleep(10 * time.Second); c.Halt(c.At(nodetest.West)) }))
	})
}
