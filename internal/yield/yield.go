// Package yield makes upkeep give way to clients. It only ever slows work down, by a bounded
// factor, so upkeep finishes under any load.
package yield

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/retry"
)

const (
	// A node is busy while it serves more than quietRate requests a second, and for busyEcho after.
	quietRate = 20
	busyEcho  = 500 * time.Millisecond
	// Lull is the pause in such a load that Busy takes for its end.
	Lull = 100 * time.Millisecond
	// On a busy node a step is followed by a rest restFactor times as long, up to longestRest.
	restFactor  = 16
	longestRest = 5 * time.Second
)

// Meter knows whether clients keep a node busy.
type Meter struct {
	quiet *rate.Limiter
	began time.Time
	until atomic.Int64 // from began
	// Bursty is set while requests come in convoys, between which a Lull means nothing.
	Bursty atomic.Bool
}

// NewMeter returns the meter of a node that is not busy.
func NewMeter() *Meter {
	return &Meter{quiet: rate.NewLimiter(quietRate, quietRate), began: time.Now()}
}

// Served counts a request that a client waits for.
func (m *Meter) Served() {
	if !m.quiet.Allow() {
		m.until.Store(int64(time.Since(m.began) + busyEcho))
	}
}

// Busy reports whether clients keep the node busy right now. It suits work that someone waits for,
// which should not sit out the echo.
func (m *Meter) Busy() bool {
	left := time.Duration(m.until.Load()) - time.Since(m.began)
	return left > busyEcho-Lull || left > 0 && m.Bursty.Load()
}

// Rest follows a step of upkeep that took so long. It ends as soon as the node is not busy.
func (m *Meter) Rest(ctx context.Context, worked time.Duration) {
	for end := time.Now().Add(min(restFactor*worked, longestRest)); ; {
		pause := min(time.Until(end), time.Duration(m.until.Load())-time.Since(m.began))
		if pause <= 0 || !retry.Sleep(ctx, pause) {
			return
		}
	}
}
