package pace_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
)

func TestRepairGetsTheTimeThatClientsLeaveFreeAndSomeUnderAnyLoad(t *testing.T) {
	const period, step = 10 * time.Millisecond, 200 * time.Millisecond
	for name, load := range map[string]struct {
		requests    int           // in each period
		timed       time.Duration // of each period
		least, most float64       // repair's share of the time
	}{
		"idle":                {least: 1, most: 1},
		"a few requests":      {requests: 1, least: 0.9, most: 1},
		"a disk half in use":  {timed: period / 2, least: 0.45, most: 0.6},
		"a disk always busy":  {timed: period, least: 0.05, most: 0.06},
		"a flood of requests": {requests: 50, least: 0.05, most: 0.06},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				meter := pace.NewMeter()
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				go func() {
					for live := true; live; live = pace.Sleep(ctx, period-load.timed) && ctx.Err() == nil {
						for range load.requests {
							meter.Served()
						}
						done := meter.Serving()
						pace.Sleep(ctx, load.timed)
						done()
					}
				}()
				began, work := time.Now(), meter.BeginStep()
				time.Sleep(step)
				work.GiveWay(ctx, 1)
				share := step.Seconds() / time.Since(began).Seconds()
				require.GreaterOrEqual(t, share, load.least)
				require.LessOrEqual(t, share, load.most)
			})
		})
	}
}
