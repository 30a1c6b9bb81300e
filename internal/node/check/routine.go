package check

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

const (
	routineEvery = 24 * time.Hour
	// leastReign keeps the daily check away from whatever has just changed the leader.
	leastReign = time.Hour
	// lossCheck is how often a leader looks for packs that were newly lost.
	lossCheck    = 3 * time.Second
	routineRetry = time.Minute
)

// routine decides when a leader checks by itself.
type routine struct {
	lostPacks func() uint64
	check     func(context.Context) (finished bool)
	last      atomic.Pointer[time.Time] // outlives a reign, which may not last a day
}

func newRoutine(lostPacks func() uint64, check func(context.Context) bool) *routine {
	r := &routine{lostPacks: lostPacks, check: check}
	r.last.Store(new(time.Now()))
	return r
}

func (r *routine) lead(ctx context.Context, _ uint64) {
	var seen uint64
	for elected := time.Now(); pace.Sleep(ctx, lossCheck); {
		lost, due := r.lostPacks(), time.Since(*r.last.Load()) >= routineEvery && time.Since(elected) >= leastReign
		if seen = min(seen, lost); lost == seen && !due {
			continue
		}
		if r.check(ctx) {
			seen = lost
			r.last.Store(new(time.Now()))
		} else {
			pace.Sleep(ctx, routineRetry)
		}
	}
}
