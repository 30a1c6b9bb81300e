package gateway

import (
	"context"
	"sync"
	"time"
)

// In a wide cluster a gateway gets too few small backups for any batch to fill by itself.
// So Begins wait for a beat of the clock, and the uploads of one beat then keep in step, as
// a convoy. This only delays calls. Gateways whose clocks agree also share the index's messages.
const (
	// The beat doubles and halves with the load, so all gateways' beats coincide. Below
	// shortestBeat there are no convoys: a cluster with time to spare should not wait.
	shortestBeat, longestBeat = 150 * time.Millisecond, 1200 * time.Millisecond
	// Every judgeEvery, it doubles if logging a Begin took over slowLog and over an eighth of
	// the beat, on average. It halves if that took under half of what led to it.
	judgeEvery = 300 * time.Millisecond
	slowLog    = 25 * time.Millisecond
	// With fewer Begins a second than this, there is nobody to wait for.
	leastBegins = 3
	// A small backup has a Query, a Put and a Commit. An upload with more calls, or a larger one, goes on alone.
	convoySteps    = 3
	smallCallBytes = 256 << 10
)

// traffic counts a gateway's Begins by the second, and forms its convoys.
type traffic struct {
	begins tally

	mu      sync.Mutex
	forming *convoy

	beat    time.Duration // or zero
	judged  time.Time     // when beat was last looked at
	logTime time.Duration
	logged  int // Begins since then, which took logTime in all
}

// observe takes the time that the log took over a Begin as a measure of the cell's load.
func (t *traffic) observe(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logTime, t.logged = t.logTime+took, t.logged+1
	if time.Since(t.judged) < judgeEvery {
		return
	}
	switch mean := t.logTime / time.Duration(t.logged); {
	case mean > max(slowLog, t.beat/8):
		t.beat = min(max(2*t.beat, shortestBeat), longestBeat)
	case mean < max(slowLog, t.beat/16)/2:
		if t.beat /= 2; t.beat < shortestBeat {
			t.beat = 0
		}
	}
	t.judged, t.logTime, t.logged = time.Now(), 0, 0
}

// admit counts a Begin and, if it is to travel in a convoy, holds it until that leaves.
func (g *Gateway) admit(ctx context.Context) *seat {
	if !g.Peers.Map().Wide() || g.traffic.begins.add(1) < leastBegins || g.fronts() > 1 {
		return nil
	}
	return g.traffic.board(ctx)
}

// board returns a seat in the next convoy, once it leaves, or nil if there are none.
func (t *traffic) board(ctx context.Context) *seat {
	t.mu.Lock()
	if t.beat == 0 {
		t.mu.Unlock()
		return nil
	}
	c := t.forming
	if c == nil {
		c = &convoy{patience: t.beat / 4, step: make(chan struct{})}
		t.forming = c
		time.AfterFunc(t.beat-time.Duration(time.Now().UnixNano())%t.beat, func() {
			t.mu.Lock()
			t.forming = nil
			t.mu.Unlock()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.moveOn()
		})
	}
	c.mu.Lock()
	c.members++
	departure := c.step
	c.mu.Unlock()
	t.mu.Unlock()
	select {
	case <-departure:
	case <-ctx.Done():
	}
	return &seat{convoy: c, steps: convoySteps}
}

// convoy is the uploads that began on one beat, and have not left.
type convoy struct {
	patience time.Duration // the longest that a call waits for the others'

	mu               sync.Mutex
	members, waiting int
	step             chan struct{} // closed when those that wait may go on
}

func (c *convoy) moveOn() {
	close(c.step)
	c.step, c.waiting = make(chan struct{}), 0
}

// seat is one upload's place in a convoy. A nil seat never waits.
type seat struct {
	*convoy
	steps int // how many more calls wait; the convoy's lock guards it
}

// keepStep holds a call until the rest of the convoy have made theirs, or for its patience.
func (s *seat) keepStep(ctx context.Context, bytes int, last bool) {
	if s == nil {
		return
	}
	s.mu.Lock()
	if s.steps == 0 {
		s.mu.Unlock()
		return
	}
	large, step := bytes > smallCallBytes, s.step
	if s.steps--; last || large || s.steps == 0 {
		s.steps = 0
		s.members-- // nobody is to wait for a further call
	} else {
		s.waiting++
	}
	if s.waiting >= s.members {
		s.moveOn()
	}
	s.mu.Unlock()
	if large {
		return
	}
	timer := time.NewTimer(s.patience)
	defer timer.Stop()
	select {
	case <-step:
	case <-ctx.Done():
	case <-timer.C:
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.step == step {
			s.moveOn()
		}
	}
}
