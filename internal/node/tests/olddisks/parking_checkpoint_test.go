package olddisks_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestNR3_ABackupThatIsBeingParkedIsNotDeniedAfterOldDisks(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east, ended := c.At(nodetest.East), make(chan error, 1)
		c.Cut()
		stream, feed := io.Pipe()
		go func() {
			options := client.BackupOptions{Source: "db", Park: true}
			_, err := c.Client("east").Backup(c.Ctx, client.Stream("dump", stream), options)
			ended <- err
		}()
		send := func(seed uint64) {
			_, err := feed.Write(nodetest.NoiseBytes(seed, 24<<20))
			require.NoError(t, err)
			time.Sleep(2 * time.Minute) // in which it takes a checkpoint
		}
		send(1)
		var images []*disktest.Disk
		for _, m := range east {
			images = append(images, nodetest.CopyOf(m.Disk))
		}
		send(2)
		c.PutBack(east, images)
		c.Boot(east)
		nodetest.Join(east, c.At(nodetest.West))
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, feed.Close())
		require.ErrorIs(t, <-ended, client.Unavailable)
		require.Zero(t, c.Recorded("east", "denied"))
	})
}
