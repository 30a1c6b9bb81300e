package batch_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/batch"
)

func TestACohortSharesEachBatchAndWaitsOnlyBrieflyForAStraggler(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct {
		arrivals []time.Duration // of each member; never, for one that leaves after a millisecond
		batches  []int
		took     time.Duration
	}{
		"alone":       {[]time.Duration{0}, []int{1}, 0},
		"one by one":  {[]time.Duration{0, time.Millisecond, 3 * time.Millisecond}, []int{3}, 3 * time.Millisecond},
		"one leaves":  {[]time.Duration{0, 0, never}, []int{2}, time.Millisecond},
		"one is late": {[]time.Duration{0, 0, time.Second}, []int{2, 1}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var batches []int
				echo := batch.New(batch.Limits{InFlight: 1, BatchWeight: 100, QueueWeight: 100}, func(ins []int) ([]int, error) {
					batches = append(batches, len(ins))
					return ins, nil
				})
				cohort, began := batch.NewCohort(len(c.arrivals)), time.Now()
				var members sync.WaitGroup
				for number, arrival := range c.arrivals {
					members.Go(func() {
						ctx, leave := cohort.Join(t.Context())
						defer leave()
						if arrival == never {
							time.Sleep(time.Millisecond)
							return
						}
						time.Sleep(arrival)
						answer, err := echo.Do(ctx, number, 1)
						assert.NoError(t, err)
						assert.Equal(t, number, answer)
					})
				}
				members.Wait()
				require.Equal(t, c.batches, batches)
				require.Equal(t, c.took, time.Since(began))
			})
		})
	}
}
