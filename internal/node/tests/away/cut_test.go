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
func (c twoSites) backUpThroughCut(after, lasts time.Duration) (*client.BackupResult, error) {
	var cut sync.WaitGroup
	defer cut.Wait()
	cut.Go(func() {
		time.Sleep(after)
		nodetest.Split(c.at(east), c.at(west))
		time.Sleep(lasts)
		nodetest.Join(c.at(east), c.at(west))
	})
	return c.Client("").Backup(c.ctx, nodetest.Noise(1, runningBytes), client.BackupOptions{Source: "dump", BytesPerSecond: runningRate})
}

func TestARunningBackupOutlastsACut(t *testing.T) {
	for _, lasts := range []time.Duration{25 * time.Second, 45 * time.Second, 5 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				saved, err := c.backUpThroughCut(20*time.Second, lasts)
				require.NoError(t, err)
				c.Healthy()
				c.collectGarbage()
				for _, name := range nodetest.SiteNames {
					nodetest.Restores(t, c.Client(name), saved.ID, nodetest.NoiseBytes(1, runningBytes))
				}
			})
		})
	}
}

func TestABackupThatEndsInACutWaitsToCommit(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		saved, err := c.Client("").Backup(c.ctx, pausing(1, noiseBytes, func() {
			time.Sleep(10 * time.Second)
			nodetest.Split(c.at(east), c.at(west))
			time.AfterFunc(5*time.Minute, func() { nodetest.Join(c.at(east), c.at(west)) })
		}), client.BackupOptions{Source: "dump"})
		require.NoError(t, err)
		require.Equal(t, []client.BackupID{saved.ID}, c.saved("west"))
		c.restores("west", saved.ID, 1)
	})
}

func TestABackupThatALongerCutEndsIsResumed(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		_, err := c.backUpThroughCut(40*time.Second, 7*time.Minute)
		require.ErrorIs(t, err, client.Unavailable)
		c.Healthy()
		saved, err := c.Client("").Backup(c.ctx, nodetest.Noise(1, runningBytes), client.BackupOptions{Source: "dump"})
		require.NoError(t, err)
		require.Less(t, saved.SentBytes, uint64(runningBytes/3))
		require.Equal(t, []client.BackupID{saved.ID}, c.saved("west"))
	})
}

func TestABackupWaitsNeitherForAnEarlierCutNorForAStoppedSite(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		fails := func(input client.Input) {
			began := time.Now()
			_, err := c.Client("east").Backup(c.ctx, input, client.BackupOptions{Source: "dump"})
			require.ErrorIs(t, err, client.Unavailable)
			require.Less(t, time.Since(began), 90*time.Second)
		}
		_, err := c.Client("").Backup(c.ctx, nodetest.Noise(1, runningBytes/2), client.BackupOptions{Source: "other"})
		require.NoError(t, err)
		c.cut()
		fails(nodetest.Noise(1, runningBytes)) // of which the site has the first half
		c.heal()
		fails(pausing(2, runningBytes, func() { time.Sleep(10 * time.Second); c.Halt(c.at(west)) }))
	})
}
