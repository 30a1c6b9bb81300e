// Package pace holds the ways in which a goroutine waits: between tries, for an event, for a lock,
// and for the node to be idle. All of them work in simulated time.
package pace

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// Pauses double between these: most failures pass within milliseconds, and an election within a second or two.
	firstPause   = 5 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

// Retry calls the idempotent try until it succeeds, fails for good, ctx ends or patience runs out,
// with growing pauses. If it gives up after any try whose outcome was unknown,
// its error is Unknown too.
func Retry(ctx context.Context, patience time.Duration, try func() error) error {
	var tries vault.Tries
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if !vault.Transient(err) {
			return err
		}
		tries.Note(err)
		if left := patience - time.Since(began); left <= 0 || !Sleep(ctx, min(pause/2+rand.N(pause/2), left)) {
			return tries.GiveUp(err)
		}
	}
}

// Sleep pauses for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
		return false
	case <-timer.C:
		return true
	}
}
