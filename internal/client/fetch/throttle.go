package fetch

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// throttledCalls is few, because bytes are paid for only once they have come.
	throttledCalls = 4
	// stepsPerSecond divides a second's bytes into calls, and bounds what idleness saves up.
	stepsPerSecond = 8
)

// Throttle limits the rate at which a Reader fetches.
type Throttle struct {
	limiter *rate.Limiter
	calls   *semaphore.Weighted
}

// NewThrottle returns nil, which limits nothing, for a rate of 0.
func NewThrottle(bytesPerSecond int64) *Throttle {
	if bytesPerSecond <= 0 {
		return nil
	}
	step := min(bytesPerSecond/stepsPerSecond+1, api.MaxBatchBytes)
	return &Throttle{rate.NewLimiter(rate.Limit(bytesPerSecond), int(step)), semaphore.NewWeighted(throttledCalls)}
}

// Step returns how much one call should ask for at most, to keep the traffic even.
func (t *Throttle) Step() int {
	if t == nil {
		return api.MaxBatchBytes
	}
	return t.limiter.Burst()
}

func (t *Throttle) do(ctx context.Context, call func() (bytes int, err error)) error {
	if t == nil {
		_, err := call()
		return err
	}
	if err := t.calls.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.calls.Release(1)
	bytes, err := call()
	for ; err == nil && bytes > 0; bytes -= t.Step() {
		err = t.limiter.WaitN(ctx, min(bytes, t.Step()))
	}
	return err
}
