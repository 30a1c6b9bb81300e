package packs

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

func TestTheWindowNarrowsOnlyAfterATimeoutAndWidensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w window
		var patients, failures atomic.Int32
		// took returns how long some packs take in all, if each takes a time and ends so.
		took := func(packs int, each time.Duration, outcome error) time.Duration {
			var all sync.WaitGroup
			began := time.Now()
			patients.Store(0)
			failures.Store(0)
			for range packs {
				all.Go(func() {
					if err := w.run(t.Context(), func(patient bool) error {
						if time.Sleep(each); patient {
							patients.Add(1)
						}
						return outcome
					}); err != nil {
						assert.ErrorIs(t, err, vault.Unavailable)
						failures.Add(1)
					}
				})
			}
			all.Wait()
			return time.Since(began)
		}
		failed := vault.Errorf(vault.Unavailable, "no")
		require.Equal(t, time.Second, took(31, time.Second, failed))
		require.Equal(t, site.CallTimeout, took(31, site.CallTimeout, nil))
		require.Equal(t, site.CallTimeout, took(31, site.CallTimeout, failed))

		require.Equal(t, 31*quickFlush, took(31, quickFlush, nil), "one at a time, however long the queue")
		require.Zero(t, failures.Load()+patients.Load())

		took(1, site.CallTimeout, failed)
		require.Equal(t, shard.LongestWrite, took(31, shard.LongestWrite, failed), "none waits on behind a pack that hangs")
		require.Equal(t, []int32{1, 31}, []int32{patients.Load(), failures.Load()})

		require.Equal(t, 5*time.Second, took(31, time.Second, nil), "twice as many each time")
		require.Equal(t, []int32{1, 0}, []int32{patients.Load(), failures.Load()})
		require.Equal(t, time.Second, took(31, time.Second, nil))
	})
}
