package oldcells_test

import (
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/stores/twin"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR15_AnErasureWaitsForTheLeasesOfASiteThatHasForgottenTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		e := &nodetest.ErasedSince{Cluster: c, Images: c.TakeImages()}
		time.Sleep(nodetest.SettleTime)
		saved, err := c.Client("east").Backup(t.Context(), nodetest.Noise(1, 1<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)

		asked, erased := time.Now(), make(chan error)
		_ = c.Client("west").Read(t.Context(), saved.ID, client.ReadOptions{}, func(*client.Entry, io.Reader) error {
			go func() {
				_, err := c.Client("east").Erase(t.Context(), saved.ID)
				erased <- err
			}()
			time.Sleep(100 * time.Millisecond) // both sites log it, and west waits for this restore
			c.CutPower(c.Site(1), 0, rand.New(rand.NewPCG(1, 1)))
			e.PutBack(c.Site(1))
			c.Start(c.Site(1))
			require.NoError(t, <-erased)
			require.GreaterOrEqual(t, time.Since(asked), twin.LeaseFor, "the restore could still give bytes")
			return io.EOF
		})
	})
}

func TestR16_ATwinThatHasForgottenTheEndOfAnErasureStillSignsItsReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		saved, err := c.Client("east").Backup(t.Context(), nodetest.Noise(1, 1<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		e, erased := &nodetest.ErasedSince{Cluster: c, Images: map[*nodetest.Machine]*disktest.Disk{}}, make(chan error)
		_ = c.Client("west").Read(t.Context(), saved.ID, client.ReadOptions{}, func(*client.Entry, io.Reader) error {
			go func() {
				_, err := c.Client("east").Erase(t.Context(), saved.ID)
				erased <- err
			}()
			time.Sleep(100 * time.Millisecond) // both sites log it, and west waits for this restore
			for _, m := range c.Site(1) {
				e.Images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return io.EOF
		})
		require.NoError(t, <-erased)
		c.CutPower(c.Site(1), 0, rand.New(rand.NewPCG(1, 1)))
		e.PutBack(c.Site(1))
		c.StartAndSettle(c.Site(1))
		for _, name := range nodetest.SiteNames {
			_, err := c.Client(name).Receipt(t.Context(), saved.ID)
			require.NoError(t, err, name)
		}
	})
}
