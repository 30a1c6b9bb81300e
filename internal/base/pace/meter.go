package pace

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// IdleAfter is how long a pause in a stream of work must last to count as its end.
const IdleAfter = 200 * time.Millisecond

const (
	// A node is busy while it serves more than quietRate requests a second. Upkeep that
	// nobody waits for goes on resting for busyEcho after that, in case the load comes back.
	quietRate = 20
	busyEcho  = 500 * time.Millisecond
	// A heavy step waits up to longestWait, times its weight, for the node to be idle.
	longestWait = 8 * time.Second
	// On a busy node a step is followed by a rest restFactor times as long, up to longestRest.
	restFactor  = 16
	longestRest = 5 * time.Second
)

// Meter knows whether clients keep a node busy, and makes upkeep give way to them. It only ever
// slows work down, by a bounded factor, so upkeep finishes under any load.
type Meter struct {
	quiet *rate.Limiter
	began time.Time
	// until and groupsUntil count from began.
	until, groupsUntil atomic.Int64

	clients clientTime
	groups  groupGaps
}

// NewMeter returns the meter of a node that is not busy.
func NewMeter() *Meter {
	return &Meter{quiet: rate.NewLimiter(quietRate, quietRate), began: time.Now()}
}

// Served counts a request that a client waits for.
func (m *Meter) Served() {
	if m.count() {
		m.BusyFor(IdleAfter)
	}
}

// ServedInGroup is Served for requests that arrive in groups. The wait for the next group is no end of the load.
// Each of the site's cells may start its upkeep when this node finds the load over, so more cells make it wait longer.
func (m *Meter) ServedInGroup(cells int) {
	endsAfter := min(max(m.groups.note(time.Now()), time.Duration(cells)*IdleAfter), groupsEndAfter)
	until := m.echoUntil(endsAfter)
	if m.count() || until < m.groupsUntil.Load() { // the first groups' long wait goes once their gaps are known
		m.groupsUntil.Store(until)
	}
}

// count reports whether a request is one too many for a quiet node.
func (m *Meter) count() bool {
	m.clients.add(requestTime, 0)
	return !m.quiet.Allow()
}

// BusyFor makes the node busy for at least so long from now.
func (m *Meter) BusyFor(d time.Duration) {
	if until := m.echoUntil(d); until > m.until.Load() {
		m.until.Store(until)
	}
}

func (m *Meter) echoUntil(busy time.Duration) int64 {
	return int64(time.Since(m.began) + busy + busyEcho - IdleAfter)
}

// echoLeft is how long the node stays busy if no more requests come, and then its echo.
func (m *Meter) echoLeft() time.Duration {
	return time.Duration(max(m.until.Load(), m.groupsUntil.Load())) - time.Since(m.began)
}

// AwaitIdle comes before a heavy step that someone may be waiting for, and so does not sit out
// the echo. It returns once the node is not busy, has been for long, or the step cannot wait.
func (m *Meter) AwaitIdle(ctx context.Context, weight float64, canWait func() bool) {
	// At random, or every node's steps would start together and hold up the logs' syncs.
	patience := time.Duration(weight * float64(longestWait/4+rand.N(longestWait*3/4)))
	for patience > 0 && m.Busy() && canWait() {
		pause := min(m.busyLeft(), IdleAfter)
		if !Sleep(ctx, pause) {
			return
		}
		patience -= pause
	}
}

// Busy reports whether upkeep should give way now.
func (m *Meter) Busy() bool { return m.busyLeft() > 0 }

// busyLeft is how long the node stays busy if no more requests come.
func (m *Meter) busyLeft() time.Duration {
	return m.echoLeft() - (busyEcho - IdleAfter)
}

// Rest follows a step of upkeep that took so long. It ends as soon as the node is not busy.
func (m *Meter) Rest(ctx context.Context, worked time.Duration) {
	for end := time.Now().Add(min(restFactor*worked, longestRest)); ; {
		pause := min(time.Until(end), m.echoLeft())
		if pause <= 0 || !Sleep(ctx, pause) {
			return
		}
	}
}
