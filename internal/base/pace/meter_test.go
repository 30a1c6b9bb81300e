package pace

import (
	"context"
	"slices"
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
			m.ServedInGroup(1)
		}
		time.Sleep(time.Second)
		assert.True(t, m.Busy())
		time.Sleep(groupsEndAfter - time.Second)
		assert.False(t, m.Busy())
	})
}

func TestTheEndOfGroupsIsJudgedByTheirGaps(t *testing.T) {
	const ms = time.Millisecond
	steady := func(gap time.Duration) []time.Duration { return slices.Repeat([]time.Duration{gap}, 2*recentGaps) }
	for name, c := range map[string]struct {
		cells int
		gaps  []time.Duration
		want  time.Duration
	}{
		"close together":      {1, steady(20 * ms), IdleAfter},
		"further apart":       {1, steady(110 * ms), 330 * ms},
		"far apart":           {1, steady(700 * ms), groupsEndAfter},
		"in two waves":        {1, append(steady(20*ms), 400*ms, 20*ms), IdleAfter},
		"slowing down":        {1, append(steady(20*ms), steady(300 * ms)[:4]...), 900 * ms},
		"the first ever":      {1, steady(20 * ms)[:1], groupsEndAfter},
		"the next night":      {1, append(steady(110*ms), time.Hour), 330 * ms},
		"in a site of a few":  {3, steady(20 * ms), 3 * IdleAfter},
		"in a site of dozens": {40, steady(20 * ms), groupsEndAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := NewMeter()
			for _, gap := range c.gaps {
				time.Sleep(gap)
				for range 2 * quietRate {
					m.ServedInGroup(c.cells)
				}
			}
			began := time.Now()
			m.AwaitIdle(t.Context(), 1, func() bool { return true })
			assert.Equal(t, c.want, time.Since(began), name)
		})
	}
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
