package repair_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// A cell that gets only its turn of the packs is never busy by its own count.
func TestACellsUpkeepGivesWayToTheClientsOfOtherCells(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 4)
		sender := c.Nodes[len(c.Nodes)-1]
		requireBusy := func(rush bool) {
			load, stop := context.WithCancel(t.Context())
			var sending sync.WaitGroup
			defer sending.Wait()
			defer stop()
			sending.Go(func() {
				for pace.Sleep(load, time.Second/2) {
					if rush {
						sender.Disk().Clients.BusyFor(pace.IdleAfter)
					}
					_, err := sender.Store(vault.NewPackID(0, time.Now().UnixMilli(), 1), packstest.RandomChunks(1, 100))
					assert.NoError(t, err)
				}
			})
			time.Sleep(time.Second + time.Millisecond)
			for _, i := range packstest.East {
				require.Equal(t, rush, c.Nodes[i].Disk().Clients.Busy())
			}
		}
		requireBusy(false)
		requireBusy(true)
		time.Sleep(time.Second)
		require.False(t, c.Nodes[0].Disk().Clients.Busy())
	})
}
