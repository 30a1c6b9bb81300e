package pace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// device takes a delay over each step, and then moves its bytes at a rate.
type device struct {
	delay     time.Duration
	perSecond int64
}

// fill keeps a window full for some steps, and returns how long the last took.
func (d device) fill(w *pace.Window, steps int) (took time.Duration, last pace.Round) {
	for range steps {
		size := w.Size()
		took = d.delay + time.Duration(size*int64(time.Second)/d.perSecond)
		w.Limited()
		w.Begin(size)
		time.Sleep(took)
		w.End(size)
		last, _ = w.Done(size, took)
	}
	return took, last
}

var limits = pace.WindowLimits{
	Least: 1 << 10, First: 1 << 16, Rested: 1 << 18, Most: 1 << 26, Queue: 100 * time.Millisecond,
}

func TestAWindowHoldsWhatItsDeviceFinishesInTheTarget(t *testing.T) {
	for name, c := range map[string]struct {
		before, after device
		longest       time.Duration
	}{
		"thin":         {after: device{time.Millisecond, 50_000}, longest: 300 * time.Millisecond},
		"fast":         {after: device{time.Millisecond, 100e6}, longest: 300 * time.Millisecond},
		"turns thin":   {device{time.Millisecond, 100e6}, device{time.Millisecond, 50_000}, 300 * time.Millisecond},
		"only late":    {after: device{2 * time.Second, 10e6}, longest: 4 * time.Second},
		"late no more": {device{2 * time.Second, 10e6}, device{time.Millisecond, 10e6}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := pace.NewWindow(limits)
				if c.before.perSecond > 0 {
					c.before.fill(w, 60)
				}
				took, round := c.after.fill(w, 60)
				require.LessOrEqual(t, took, c.longest)
				require.Greater(t, round.PerSecond, float64(c.after.perSecond)/4)
				require.True(t, round.Full)
			})
		})
	}
}

func TestAWindowGrowsOnlyWhileItHoldsWorkBackAndIsCutAfterARest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := pace.NewWindow(limits)
		for range 10 {
			w.Done(limits.First, time.Microsecond)
		}
		require.Equal(t, limits.First, w.Size())
		device{0, 1e12}.fill(w, 10)
		require.Equal(t, limits.Most, w.Size())
		time.Sleep(time.Hour)
		require.Equal(t, limits.Rested, w.Size())
	})
}
