package pace

import (
	"context"
	"sync"
	"time"
)

// Repair must not wait for a node to be idle, which under a light load it never is. It uses the time that clients leave
// free instead. A Meter adds up the clients' time, and each step of repair is followed by a rest until as much time
// has been free as the step took. So beside clients that take a fifth of the time, repair runs at four fifths of its speed.

// requestTime is what a request counts for, besides any timed work: about its share of a processor.
const requestTime = time.Millisecond

// clientTime adds up the time that a node spends on clients. Pieces of timed work that overlap count once.
type clientTime struct {
	mu      sync.Mutex
	total   time.Duration
	running int
	since   time.Time // up to when the running work is in total
}

// add counts some time, and a change in the number of pieces of work under way. It returns the total.
func (c *clientTime) add(spent time.Duration, running int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.running > 0 {
		spent += now.Sub(c.since)
	}
	c.total, c.running, c.since = c.total+spent, c.running+running, now
	return c.total
}

func (c *clientTime) read() time.Duration { return c.add(0, 0) }

// Serving times work on the node's disks that a client waits for. It takes longer when they or the processors are short.
func (m *Meter) Serving() (done func()) {
	m.clients.add(0, 1)
	return func() { m.clients.add(0, -1) }
}

// Step is a step of repair.
type Step struct {
	meter *Meter
	began time.Time
	spent time.Duration // the clients' time until then
}

// BeginStep starts to time a step.
func (m *Meter) BeginStep() Step { return Step{m, time.Now(), m.clients.read()} }

// GiveWay follows the step, which was one of so many that run side by side. However busy the node is,
// it rests no longer than Rest would after all of them.
func (s Step) GiveWay(ctx context.Context, sideBySide int) {
	worked, spent := time.Since(s.began), s.meter.clients.read()
	end := time.Now().Add(min(restFactor*time.Duration(sideBySide)*worked, longestRest))
	for owed := min(spent-s.spent, worked); owed > worked/forgivenPart; {
		pause := min(max(owed, leastPause), IdleAfter, time.Until(end))
		if pause <= 0 || !Sleep(ctx, pause) {
			return
		}
		before := spent
		spent = s.meter.clients.read()
		owed -= max(pause-(spent-before), 0)
	}
}

const (
	// leastPause is long enough to show a steady load, whose requests come in bunches.
	leastPause = 20 * time.Millisecond
	// A rest of under an eighth of the step is left out.
	forgivenPart = 8
)
