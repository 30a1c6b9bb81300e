package yield

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/retry"
)

func TestUpkeepRestsOnlyOnABusyNodeAndNeverForGood(t *testing.T) {
	rest := func(gap, loadFor, worked time.Duration) (rested time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := NewMeter()
			load, stop := context.WithTimeout(t.Context(), time.Second+loadFor)
			defer stop()
			go func() {
				for retry.Sleep(load, gap) {
					m.Served()
				}
			}()
			time.Sleep(time.Second)
			began := time.Now()
			m.Rest(t.Context(), worked)
			rested = time.Since(began)
		})
		return rested
	}
	assert.Zero(t, rest(time.Second/10, time.Hour, time.Second), "a light load")
	assert.Equal(t, restFactor*time.Second/10, rest(time.Millisecond, time.Hour, time.Second/10))
	assert.Equal(t, longestRest, rest(time.Millisecond, time.Hour, time.Minute))
	assert.LessOrEqual(t, rest(time.Millisecond, time.Second, time.Minute), time.Second+busyEcho, "a load that ends")
}

func TestANodeIsBusyOnlyUntilTheFirstLull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		for range quietRate {
			m.Served()
		}
		assert.False(t, m.Busy())
		m.Served()
		assert.True(t, m.Busy())
		time.Sleep(Lull)
		assert.False(t, m.Busy())
	})
}
