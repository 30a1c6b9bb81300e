//go:build unix

package bigcases_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// "case redact" notes in its case every backup that it tries, locked ones too: 2,555 for seven years of one source.
// Both sites have all these notes, so a start has none to copy.
func TestAStartDoesNotLogEveryCaseAgain(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const notes = 4 * 2555
		o.Save(client.Paths(nodetest.Folder(o, "patients/4471")), client.BackupOptions{Source: "records"})
		o.Opened("DSR-1", "patients/4471")
		var noting errgroup.Group
		noting.SetLimit(256)
		for n := range notes {
			var id client.BackupID
			binary.BigEndian.PutUint64(id[8:], uint64(n))
			noting.Go(func() error { return o.AddToCase(o.Ctx, "DSR-1", id) })
		}
		require.NoError(o, noting.Wait())

		c := o.Cluster
		c.CutPower(c.Machines, 100, rand.New(rand.NewPCG(1, 1)))
		c.Prepare(c.Machines)
		for _, m := range c.Machines {
			m.Process.Ailing.Store(&nodetest.Ailment{Sync: 5 * time.Millisecond}) // sizing.md's disk: 200 requests a second
		}
		c.Run(c.Machines)
		began := time.Now()
		for {
			if _, err := o.Newest(o.Ctx, client.NewestOptions{Source: "records"}); err == nil {
				break
			}
			require.Less(o, time.Since(began), time.Hour)
			time.Sleep(time.Second)
		}
		took := time.Since(began)
		o.Logf("with %d notes, a site first answered %v after the power came back", notes, took)
		require.Less(o, took, 20*time.Second)
	})
}
