package shard

import (
	"context"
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

func TestAPutThatWasGivenUpInTheQueueIsNotWrittenUnlessItIsARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Minute)
			}
			return nil
		})), testDir)
		put := func(number int, patience time.Duration, repair bool) (Key, error) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			key, raw := testShard(number, 2*bulkShardBytes)
			return key, s.Put(ctx, raw, 1, repair)
		}
		var keys []Key
		for number, repair := range []bool{false, false, true} { // the first is under way when it is given up
			key, err := put(number+1, time.Second, repair)
			require.Error(t, err)
			keys = append(keys, key)
		}
		awaited, err := put(4, time.Hour, false)
		require.NoError(t, err)
		require.Equal(t, []bool{true, false, true, true}, []bool{s.Has(keys[0]), s.Has(keys[1]), s.Has(keys[2]), s.Has(awaited)})
	})
}
