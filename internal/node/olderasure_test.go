package node_test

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
)

func TestR15_AnErasureWaitsForTheLeasesOfASiteThatHasForgottenTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		e := &erasedSince{cluster: c, images: c.takeImages()}
		time.Sleep(settleTime)
		saved, err := c.client("east").Backup(t.Context(), noise(1, 1<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)

		asked, erased := time.Now(), make(chan error)
		_ = c.client("west").Read(t.Context(), saved.ID, client.ReadOptions{}, func(*client.Entry, io.Reader) error {
			go func() {
				_, err := c.client("east").Erase(t.Context(), saved.ID)
				erased <- err
			}()
			time.Sleep(100 * time.Millisecond) // both sites log it, and west waits for this restore
			c.cutPower(c.site(1), 0, rand.New(rand.NewPCG(1, 1)))
			e.putBack(c.site(1))
			c.start(c.site(1))
			require.NoError(t, <-erased)
			require.GreaterOrEqual(t, time.Since(asked), twin.LeaseFor, "the restore could still give bytes")
			return io.EOF
		})
	})
}

func TestR16_ATwinThatHasForgottenTheEndOfAnErasureStillSignsItsReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		saved, err := c.client("east").Backup(t.Context(), noise(1, 1<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		e, erased := &erasedSince{cluster: c, images: map[*machine]*disktest.Disk{}}, make(chan error)
		_ = c.client("west").Read(t.Context(), saved.ID, client.ReadOptions{}, func(*client.Entry, io.Reader) error {
			go func() {
				_, err := c.client("east").Erase(t.Context(), saved.ID)
				erased <- err
			}()
			time.Sleep(100 * time.Millisecond) // both sites log it, and west waits for this restore
			for _, m := range c.site(1) {
				e.images[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
			}
			return io.EOF
		})
		require.NoError(t, <-erased)
		c.cutPower(c.site(1), 0, rand.New(rand.NewPCG(1, 1)))
		e.putBack(c.site(1))
		c.startAndSettle(c.site(1))
		for _, name := range siteNames {
			_, err := c.client(name).Receipt(t.Context(), saved.ID)
			require.NoError(t, err, name)
		}
	})
}
