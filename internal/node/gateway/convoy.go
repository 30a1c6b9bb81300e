package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/wake"
)

// In a wide cluster a gateway gets too few small backups for any batch to fill by itself.
// So Begins wait for a beat of the clock, and the uploads of one beat then keep in step, as
// a convoy. This only delays calls. Gateways whose clocks agree also share the index's messages.
const (
	// The beat doubles and halves with the load, so all gateways' beats coincide. Below
	// shortestBeat there are no convoys: a cluster with time to spare should not wait.
	shortestBeat, longestBeat = 175 * time.Millisecond, 700 * time.Millisecond
	// Every judgeEvery, it doubles if logging a Begin took over slowLog and over a sixteenth of
	// the beat, on average. It halves if that took under half of what led to it, calmJudgements
	// times in a row: convoys are what makes the log quick, so one quick reading proves little.
	judgeEvery     = 300 * time.Millisecond
	slowLog        = 25 * time.Millisecond
	calmJudgements = 5
	// A crowd that comes after a lull starts with firstBeat at least. It may be the whole night's.
	lull      = 10 * time.Second
	firstBeat = 2 * shortestBeat
	// Only a log that takes a third of the beat sends it further, up to overloadBeat. Convoys would
	// break up otherwise, and each backup would cost several times as much when least is to be had.
	overloadBeat = 4 * longestBeat
	// With fewer Begins a second than this, and fewer calls under way, there is nobody to wait for.
	// Begins alone would not do: a cluster that is overwhelmed gets few.
	leastBegins = 3
	// A convoy leaves on a half beat, or on shortestBeat, once the one ahead has arrived. It waits mostAhead
	// beats for that. Each costs about the same syncs however small, so a second on the way only slows both.
	mostAhead = 2
	// An upload waits a beat at most at each halt on its way, and mostHalted beats in all.
	mostHalted = 2
	// An upload with a larger call goes on alone.
	smallCallBytes = 256 << 10
)

// halt is a place at which a convoy's uploads wait for each other.
type halt int

const (
	atBegin halt = iota
	atQuery
	atPut
	atCommit
	atLog // everything is durable, and the commit is about to be logged
	halts // where an upload is that has left
)

// traffic counts a gateway's Begins by the second, and forms its convoys.
type traffic struct {
	begins tally

	mu      sync.Mutex // guards the convoys and their seats too
	forming *convoy
	ahead   *convoy // the last to leave

	beat    time.Duration // or zero
	judged  time.Time     // when beat was last looked at
	calm    int           // judgements in a row that would halve it
	logTime time.Duration
	logged  int // Begins since then, which took logTime in all
}

// observe takes the time that the log took over a Begin as a measure of the cell's load.
func (t *traffic) observe(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wake()
	t.logTime, t.logged = t.logTime+took, t.logged+1
	if time.Since(t.judged) < judgeEvery {
		return
	}
	calm := 0
	switch mean := t.logTime / time.Duration(t.logged); {
	case t.beat >= longestBeat && mean > t.beat/3:
		t.beat = min(2*t.beat, overloadBeat)
	case t.beat > longestBeat:
		if mean < t.beat/12 {
			t.beat /= 2
		}
	case mean > max(slowLog, t.beat/16):
		t.beat = min(max(2*t.beat, shortestBeat), longestBeat)
	case mean < max(slowLog, t.beat/32)/2:
		if calm = (t.calm + 1) % calmJudgements; calm == 0 {
			if t.beat /= 2; t.beat < shortestBeat {
				t.beat = 0
			}
		}
	}
	t.judged, t.calm, t.logTime, t.logged = time.Now(), calm, 0, 0
}

// wake forgets a load that was judged long ago.
func (t *traffic) wake() {
	if time.Since(t.judged) > lull {
		t.beat, t.judged, t.calm = min(max(t.beat, firstBeat), longestBeat), time.Now(), 0
	}
}

// admit counts a Begin and, if it is to travel in a convoy, holds it until that leaves.
func (g *Gateway) admit(ctx context.Context) *seat {
	if !g.Peers.Map().Wide() || max(g.traffic.begins.add(1), int(g.serving.Load())) < leastBegins || g.fronts() > 1 {
		return nil
	}
	return g.traffic.board(ctx)
}

// board returns a seat in the next convoy, once it leaves, or nil if there are none.
func (t *traffic) board(ctx context.Context) *seat {
	t.mu.Lock()
	if t.wake(); t.beat == 0 {
		t.mu.Unlock()
		return nil
	}
	step := max(shortestBeat, t.beat/2)
	if t.forming == nil {
		t.forming = &convoy{traffic: t, patience: t.beat}
		for h := range t.forming.open {
			t.forming.open[h] = make(chan struct{})
		}
	}
	s := &seat{convoy: t.forming}
	s.seats = append(s.seats, s)
	t.mu.Unlock()
	for waiting := true; waiting; {
		waiting = wake.Await(ctx, s.open[atBegin], step-time.Duration(time.Now().UnixNano())%step) && !s.departIfClear()
	}
	return s
}

// departIfClear lets the convoy leave unless the one ahead is still on its way, and reports whether it has left.
func (c *convoy) departIfClear() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == atBegin && (c.ahead == nil || c.ahead.arrived() || time.Since(c.ahead.departed) > mostAhead*c.patience) {
		c.pass()
	}
	return c.next > atBegin
}

func (c *convoy) arrived() bool {
	return !slices.ContainsFunc(c.seats, func(s *seat) bool { return s.at < halts })
}

// convoy is the uploads that began on one beat.
type convoy struct {
	*traffic
	patience time.Duration // the longest wait at a halt

	departed time.Time
	seats    []*seat
	next     halt                 // the first that it has not passed
	open     [halts]chan struct{} // each is closed once that halt is passed
}

// pass lets the convoy through its next halt, without those who have not reached that,
// and through any further halts that all have reached.
func (c *convoy) pass() {
	if c.next == atBegin {
		c.forming, c.ahead, c.departed = nil, c, time.Now()
	}
	for _, s := range c.seats {
		if s.at < c.next {
			s.at = halts
		}
	}
	close(c.open[c.next])
	c.next++
	c.passIfAllThere()
}

func (c *convoy) passIfAllThere() {
	for _, s := range c.seats {
		if s.at < c.next {
			return
		}
	}
	if c.next < halts {
		c.pass()
	}
}

func (c *convoy) await(ctx context.Context, h halt, longest time.Duration) {
	timer := time.NewTimer(longest)
	defer timer.Stop()
	select {
	case <-c.open[h]:
	case <-ctx.Done():
	case <-timer.C:
		c.mu.Lock()
		defer c.mu.Unlock()
		for c.next <= h {
			c.pass()
		}
	}
}

// seat is one upload's place in a convoy. A nil seat never waits.
type seat struct {
	*convoy
	at     halt // the last that it has reached
	waited atomic.Int64
}

// keepStep holds a call until the rest of the convoy have come as far, or for its patience, and
// reports whether the upload is still with them. It is not if it makes a call twice, or a large one.
func (s *seat) keepStep(ctx context.Context, h halt, bytes int) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	with := h > s.at && h < halts && bytes <= smallCallBytes
	if s.at = halts; with {
		s.at = h
	}
	if s.next > atBegin {
		s.passIfAllThere()
	}
	s.mu.Unlock()
	if with {
		began := time.Now()
		s.await(ctx, h, min(s.patience, mostHalted*s.patience-time.Duration(s.waited.Load())))
		s.waited.Add(int64(time.Since(began)))
	}
	return with
}

// leave spares the others from waiting for this upload.
func (s *seat) leave() { s.keepStep(context.Background(), halts, 0) }
