package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// Calls to a busy twin vary by far more than a refill may delay them, whatever it does. Only a pause tells that
// jitter from the refill's own queue. So the copies are held now and then, for a twentieth of the time at most.

const (
	// The jitter is taken from jitterCalls calls. There is none if the first steadyCalls are alike.
	jitterCalls, steadyCalls = 16, 4
	// drainingCalls wait behind what the copies have already asked for.
	drainingCalls = 2
	// Copies run for leastRun, and for runsPerHold times as long as they were held.
	leastRun, runsPerHold = 3 * time.Second, 20
)

// measureJitter holds the copies, and has echo time calls to the twin meanwhile. It returns when to do so again.
func (w *window) measureJitter(ctx context.Context, echo func() (time.Duration, error)) (next time.Time) {
	began, resumed := time.Now(), make(chan struct{})
	defer close(resumed)
	w.mu.Lock()
	_, target := w.trip()
	w.resumed = resumed
	w.mu.Unlock()

	pace.Sleep(ctx, shareLife)
	var times []time.Duration
	for n := range drainingCalls + jitterCalls {
		took, err := echo()
		if err != nil {
			return time.Now().Add(leastRun)
		}
		if n < drainingCalls {
			continue
		}
		if times = append(times, took); len(times) == steadyCalls && slices.Max(times)-slices.Min(times) <= target/3 {
			break
		}
		pace.Sleep(ctx, echoGap)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.jitter = jitterOf(times)
	return time.Now().Add(max(leastRun, runsPerHold*time.Since(began)))
}

// jitterOf leaves out the delay that all the calls had. That is a queue of backups, to which a refill gives way.
// It goes by the middle call, so that one backup which crossed meanwhile does not count either.
func jitterOf(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2] - times[0]
}
