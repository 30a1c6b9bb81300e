// Package retry repeats idempotent work while it fails in a way that may pass.
package retry

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	firstPause   = 5 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

// For calls try until it succeeds, fails for good, ctx ends or patience runs out,
// with growing pauses. If it gives up after any try whose outcome was unknown,
// its error is Unknown too.
func For(ctx context.Context, patience time.Duration, try func() error) error {
	var tries vault.Tries
	began := time.Now()
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if !vault.Transient(err) {
			return err
		}
		tries.Note(err)
		if time.Since(began) >= patience || !Sleep(ctx, pause/2+rand.N(pause/2)) {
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
