package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Whoever waited for a mutex here would stop simulated time, and the test would never end.
func TestRewritesAndCloseWaitForASlowDiskWithoutStoppingTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Second)
			}
			return nil
		})), testDir)
		var all sync.WaitGroup
		putSlowly := func(number int) Key {
			key, raw := testShard(number, 100)
			all.Go(func() { assert.NoError(t, s.Put(t.Context(), raw, 1, false)) })
			time.Sleep(time.Second / 2)
			return key
		}
		first, _ := mustPut(t, s, 1, 100)
		cuts := cutToFirst(s, first)
		putSlowly(2)
		for range 2 {
			all.Go(func() {
				_, err := s.Compact(t.Context(), cuts, Squeeze)
				assert.NoError(t, err)
			})
		}
		all.Wait()
		last := putSlowly(3)
		require.NoError(t, s.Close())
		require.True(t, s.Has(last))
		all.Wait()
	})
}
