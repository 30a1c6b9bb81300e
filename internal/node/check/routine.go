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
	// lossCheck is how often a leader looks whether the losses have changed.
	lossCheck    = 3 * time.Second
	routineRetry = time.Minute
)

// routine decides when a leader checks by itself.
type routine struct {
	losses func() uint64
	// marked, if set, reports whether any backup is marked damaged. A new leader cannot tell whether that still holds.
	marked func() bool
	check  func(context.Context) (finished bool)
	last   atomic.Pointer[time.Time] // outlives a reign, which may not last a day
}

func newRoutine(losses func() uint64, check func(context.Context) bool) *routine {
	r := &routine{losses: losses, check: check}
	r.last.Store(new(time.Now()))
	return r
}

func (r *routine) lead(ctx context.Context, _ uint64) {
	var seen uint64
	unsure := r.marked != nil && r.marked()
	for elected := time.Now(); pace.Tick(ctx, lossCheck); {
		lost, due := r.losses(), time.Since(*r.last.Load()) >= routineEvery && time.Since(elected) >= leastReign
		if lost == seen && !due && !unsure {
			continue
		}
		if r.check(ctx) {
			seen, unsure = lost, false
			r.last.Store(new(time.Now()))
		} else {
			pace.Sleep(ctx, routineRetry)
		}
	}
}
