package door

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestOneCredentialsPutsNeitherShutOutNorHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const putTime = time.Second
		d := New()
		put := func(credential string) error {
			return d.Put(t.Context(), credential, api.MaxBatchBytes, taking(putTime))
		}
		var crowd sync.WaitGroup
		defer crowd.Wait()
		results := make([]error, 2*largeHeldBytes/api.MaxBatchBytes)
		for i := range results {
			crowd.Go(func() { results[i] = put("greedy") })
		}
		synctest.Wait()
		began := time.Now()
		require.NoError(t, put("modest"))
		require.LessOrEqual(t, time.Since(began), 3*putTime, "it waits for those that run, and for one more")

		crowd.Wait()
		require.True(t, slices.ContainsFunc(results, func(err error) bool { return err != nil }), "the crowd is bounded")
		require.Zero(t, d.large.holds)
		require.Empty(t, d.large.lines)
	})
}

func taking(took time.Duration) func() error {
	return func() error {
		time.Sleep(took)
		return nil
	}
}

// crowd makes so many Saves at once, each of its own credential, and returns how long they took together.
func crowd(t *testing.T, d *Door, saves, bytes int, step func() error) time.Duration {
	began := time.Now()
	var all sync.WaitGroup
	for i := range saves {
		all.Go(func() { assert.NoError(t, d.Save(t.Context(), fmt.Sprint(i), bytes, step)) })
	}
	all.Wait()
	return time.Since(began)
}

func TestAThinLinkStaysFullAndNoWorkOutlastsItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saves, bytes, each, deadline = 2000, 10 << 10, 40 * time.Millisecond, 20 * time.Second
		var link pace.Lock
		var slowest atomic.Int64
		took := crowd(t, New(), saves, bytes, func() error {
			began := time.Now()
			link.Lock()
			defer link.Unlock()
			time.Sleep(each)
			slowest.Store(max(slowest.Load(), int64(time.Since(began))))
			return nil
		})
		require.Equal(t, saves*each, took)
		require.Less(t, time.Duration(slowest.Load()), deadline)
	})
}

func TestTheWindowOpensForACrowdThatTheNodeKeepsUpWith(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saves, bytes, round = 600, 100 << 10, time.Second
		d := New()
		require.LessOrEqual(t, crowd(t, d, saves, bytes, taking(round)), 5*round)
		crowd(t, d, saves, bytes, taking(round))
		require.Equal(t, round, crowd(t, d, saves, bytes, taking(round)))
	})
}

func TestWhenAllIsSlowBackupsWaitAndNewOnesKeepTheirData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New()
		var all sync.WaitGroup
		all.Go(func() { crowd(t, d, 200, 100<<10, taking(15*time.Second)) })
		time.Sleep(longestWait / 2)
		require.NoError(t, d.Open(t.Context()))
		require.False(t, d.MayStandIn())
		time.Sleep(longestWait)
		require.ErrorIs(t, d.Open(t.Context()), vault.Busy)
		all.Wait()
		require.NoError(t, d.Open(t.Context()))
		require.True(t, d.MayStandIn())
	})
}

func TestOneCredentialsStuckSavesHoldUpNobodyElseAndLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New()
		ctx, giveUp := context.WithCancel(t.Context())
		var stuck sync.WaitGroup
		for range 40 {
			stuck.Go(func() { _ = d.Save(ctx, "stuck", 4<<20, func() error { <-ctx.Done(); return ctx.Err() }) })
		}
		synctest.Wait()
		require.Equal(t, time.Second, crowd(t, d, 10, 10<<10, taking(time.Second)))
		giveUp()
		stuck.Wait()
		require.Zero(t, d.small.holds+d.small.inside+d.small.waiting+len(d.small.lines)+len(d.small.turns))
	})
}
