package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestUpkeepRestsOnlyOnABusyNodeAndNeverForGood(t *testing.T) {
	rest := func(gap, loadFor, worked time.Duration) (rested time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := NewMeter()
			load, stop := context.WithTimeout(t.Context(), time.Second+loadFor)
			defer stop()
			go func() {
				for Sleep(load, gap) {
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

func TestANodeIsBusyOnlyUntilTheFirstPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		for range quietRate {
			m.Served()
		}
		assert.False(t, m.Busy())
		m.Served()
		assert.True(t, m.Busy())
		time.Sleep(IdleAfter)
		assert.False(t, m.Busy())
	})
}

func TestTheWaitBetweenTwoGroupsIsNoPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		for range 2 * quietRate {
			m.ServedInGroup()
		}
		time.Sleep(time.Second)
		assert.True(t, m.Busy())
		time.Sleep(groupsEndAfter - time.Second)
		assert.False(t, m.Busy())
	})
}

func TestAHeavyStepWaitsForAnIdleNodeButNotForGood(t *testing.T) {
	wait := func(weight float64, canWait bool) (waited time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			m := NewMeter()
			load, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for Sleep(load, 10*time.Millisecond) {
					m.Served()
				}
			}()
			time.Sleep(time.Second)
			began := time.Now()
			m.AwaitIdle(t.Context(), weight, func() bool { return canWait })
			waited = time.Since(began)
		})
		return waited
	}
	assert.Zero(t, wait(1, false))
	for weight, waited := range map[int]time.Duration{
		1: wait(1, true), 4: wait(4, true),
	} {
		assert.GreaterOrEqual(t, waited, time.Duration(weight)*longestWait/4)
		assert.LessOrEqual(t, waited, time.Duration(weight)*longestWait+IdleAfter)
	}
}
