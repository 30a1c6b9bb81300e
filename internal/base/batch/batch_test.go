package batch_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestRequestsThatQueueShareABatchAndOverflowIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [][]int
		b := batch.New(batch.Limits{InFlight: 1, BatchWeight: 3, QueueWeight: 4}, func(ins []int) ([]int, error) {
			batches = append(batches, ins)
			time.Sleep(time.Second)
			return ins, nil
		})
		var tickets []batch.Ticket[int, int]
		for i := range 5 {
			tickets = append(tickets, b.Add(i, 1))
			synctest.Wait()
		}
		_, err := b.Do(t.Context(), 5, 1)
		require.ErrorIs(t, err, vault.Busy)
		for i, ticket := range tickets {
			out, err := ticket.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, i, out)
		}
		require.Equal(t, [][]int{{0}, {1, 2, 3}, {4}}, batches)
	})
}

func TestAShortAnswerFailsTheBatch(t *testing.T) {
	b := batch.New(batch.Limits{InFlight: 1}, func([]int) ([]int, error) { return nil, nil })
	_, err := b.Do(t.Context(), 1, 1)
	require.ErrorIs(t, err, vault.Unknown)
}

func TestABatchWaitsForTheOneAheadUnlessItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		b := batch.New(batch.Limits{InFlight: 4, BatchWeight: 3, QueueWeight: 100, FullBeside: true}, func(ins []int) ([]time.Duration, error) {
			started := slices.Repeat([]time.Duration{time.Since(began)}, len(ins))
			time.Sleep(time.Second)
			return started, nil
		})
		var tickets []batch.Ticket[int, time.Duration]
		for i := range 6 {
			tickets = append(tickets, b.Add(i, 1))
			synctest.Wait()
		}
		for i, want := range []time.Duration{0, 0, 0, 0, time.Second, time.Second} {
			started, err := tickets[i].Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, want, started, "request %d", i)
		}
	})
}

func TestAGapGathersACrowdAndHoldsUpNoLoneCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches atomic.Int32
		limits := batch.Limits{InFlight: 16, BatchWeight: 1000, QueueWeight: 1000, Gap: 20 * time.Millisecond}
		b := batch.New(limits, func(ins []int) ([]int, error) {
			batches.Add(1)
			time.Sleep(2 * time.Millisecond)
			return ins, nil
		})
		began := time.Now()
		for i := range 500 {
			_, err := b.Do(t.Context(), i, 1)
			require.NoError(t, err)
		}
		require.Equal(t, time.Second, time.Since(began))

		batches.Store(0)
		var tickets []batch.Ticket[int, int]
		for i := range 1000 {
			tickets = append(tickets, b.Add(i, 1))
			time.Sleep(time.Millisecond)
		}
		for i, ticket := range tickets {
			out, err := ticket.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, i, out)
		}
		require.Less(t, batches.Load(), int32(200))
	})
}

func TestABatchWhoseGoroutineEndsStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := batch.New(batch.Limits{InFlight: 1, BatchWeight: 1, QueueWeight: 8}, func([]int) ([]int, error) {
			runtime.Goexit()
			return nil, nil
		})
		for range 2 {
			_, err := b.Do(t.Context(), 1, 1)
			require.ErrorIs(t, err, vault.Unknown)
		}
	})
}

func TestRequestsThatComeJustAfterAnotherLingerTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linger = time.Millisecond
		began := time.Now()
		b := batch.New(batch.Limits{InFlight: 8, BatchWeight: 8, QueueWeight: 100, Linger: linger}, func(ins []int) ([]time.Duration, error) {
			started := slices.Repeat([]time.Duration{time.Since(began)}, len(ins))
			time.Sleep(time.Second)
			return started, nil
		})
		var tickets []batch.Ticket[int, time.Duration]
		for i := range 3 {
			tickets = append(tickets, b.Add(i, 1))
			synctest.Wait()
		}
		for i, want := range []time.Duration{0, linger, linger} {
			started, err := tickets[i].Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, want, started)
		}
	})
}

func TestAGatheringBatchTakesRequestsUntilItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [][]int
		gather := func(full func() bool) {
			for began := time.Now(); time.Since(began) < time.Second && !full(); {
				time.Sleep(time.Millisecond)
			}
		}
		limits := batch.Limits{InFlight: 1, BatchWeight: 3, QueueWeight: 10}
		b := batch.NewGathering(limits, gather, func(ins []int) ([]int, error) {
			batches = append(batches, ins)
			return ins, nil
		})
		for i := range 4 {
			b.Add(i, 1)
			time.Sleep(100 * time.Millisecond)
		}
		synctest.Wait()
		require.Equal(t, [][]int{{0, 1, 2}}, batches)
		_, err := b.Do(t.Context(), 4, 1)
		require.NoError(t, err)
		require.Equal(t, [][]int{{0, 1, 2}, {3, 4}}, batches)
	})
}
