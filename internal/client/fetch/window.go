package fetch

import (
	"context"
	"sync"
)

const (
	// stripeBytes is the least that counts as a large read. A smaller job never pays for a second connection.
	stripeBytes = 256 << 10
	// Each lane costs handshakes, which a job has to earn with its first answers.
	readsPerLane = 4
	firstWindow  = 2
	maxWindow    = 32
)

// window spreads large reads over gateways. It allows one more at once for each that
// is answered, so a job that the servers hold back dials no further nodes meanwhile.
type window struct {
	mu    sync.Mutex
	lanes chan int // one for each read that may start
	size  int
}

// enter waits for a turn, and returns the lane to use. A job that is urgent starts at full size.
func (w *window) enter(ctx context.Context, urgent bool) (lane int, err error) {
	w.mu.Lock()
	if w.lanes == nil {
		w.lanes = make(chan int, maxWindow)
		for w.size < firstWindow || urgent && w.size < maxWindow {
			w.grow()
		}
	}
	w.mu.Unlock()
	select {
	case lane := <-w.lanes:
		return lane, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

func (w *window) leave(lane int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lanes <- lane; w.size < maxWindow {
		w.grow()
	}
}

func (w *window) grow() {
	w.lanes <- w.size / readsPerLane
	w.size++
}
