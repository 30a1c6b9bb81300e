package index

import (
	"bytes"
	"context"
	"sync"
)

// circuit goes round a cell's packs, a step at a time, for as long as anybody rides it. A rider boards wherever it
// stands and is done after one lap. So nodes that start one after another share their reading.
type circuit struct {
	// step publishes some of the packs from a place on that were made since a time. It returns the next place,
	// which is nil at the end, and the packs that failed.
	step func(from []byte, since int64) (next []byte, failed failures)

	mu      sync.Mutex
	riders  map[*rider]bool
	running bool
}

type rider struct {
	since  int64
	done   chan struct{}
	failed failures

	boarded, wrapped bool
	start            []byte
}

// ride returns once each pack has been tried in a step that began after the call.
func (c *circuit) ride(ctx context.Context, since int64) (failures, error) {
	r := &rider{since: since, done: make(chan struct{})}
	c.mu.Lock()
	if !c.running {
		c.running, c.riders = true, map[*rider]bool{}
		go c.run()
	}
	c.riders[r] = true
	c.mu.Unlock()
	select {
	case <-r.done:
		return r.failed, nil
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.riders, r)
		return failures{}, context.Cause(ctx)
	}
}

func (c *circuit) run() {
	for at := []byte(nil); ; {
		since, anybody := c.board(at)
		if !anybody {
			return
		}
		next, failed := c.step(at, since)
		c.arrive(next, failed)
		at = next
	}
}

// board takes on those who wait, and returns the earliest time that a rider needs. Without riders it ends the run.
func (c *circuit) board(at []byte) (since int64, anybody bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	since = whole
	for r := range c.riders {
		if !r.boarded {
			r.boarded, r.start = true, at
		}
		since = min(since, r.since)
	}
	c.running = len(c.riders) > 0
	return since, c.running
}

// arrive lets those go whose lap is over.
func (c *circuit) arrive(next []byte, failed failures) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := range c.riders {
		if !r.boarded {
			continue
		}
		r.failed.take(failed, r.since)
		if r.passes(next) {
			delete(c.riders, r)
			close(r.done)
		}
	}
}

// passes notes the place that a step has reached, and reports whether that ends the lap.
func (r *rider) passes(next []byte) bool {
	if next != nil {
		return r.wrapped && bytes.Compare(next, r.start) >= 0
	}
	over := r.wrapped || r.start == nil
	r.wrapped = true
	return over
}
