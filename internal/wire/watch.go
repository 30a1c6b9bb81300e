package wire

import (
	"errors"
	"time"
)

const (
	// tickInterval is how often a connection that owes answers is looked at.
	tickInterval = 200 * time.Millisecond
	// A tick that comes this late shows that this process is short of CPU, or was
	// paused. The answer may then be here and unread, so the tick counts for little.
	lateTick       = 40 * time.Millisecond
	lateTickWeight = tickInterval / 8
	// lastChance is how long a connection outlives its calls. If the remote is only
	// overloaded, a new handshake would be the worst thing to ask of it.
	lastChance = 4 * time.Second
	// pingAnyway keeps the server sure of a caller that only listens.
	pingAnyway = 10 * time.Second
	// idleTimeout closes a connection that nobody uses, well before the server would.
	idleTimeout = silenceTimeout / 2
)

// watch finds out when a remote stops answering. It judges by silence on the
// connection and not by a call's age, so a handler may take as long as it likes.
type watch struct {
	timer    *time.Timer
	due      time.Time
	ticking  bool // else the timer is the idle timeout
	doubt    bool // no call waits, but the remote still owes a sign of life
	givenUp  bool // the silence has already failed the calls
	reads    uint64
	silence  time.Duration // of the remote, on all of its connections
	quiet    time.Duration // of this connection
	unpinged time.Duration
}

// startWatch makes sure that the watch ticks. The caller holds mu.
func (c *outbound) startWatch() {
	w := &c.watch
	if w.ticking {
		return
	}
	w.ticking, w.givenUp, w.silence, w.quiet, w.reads = true, false, 0, 0, c.remote.reads.Load()
	c.heard.Store(false)
	c.tickAfter(tickInterval)
}

func (c *outbound) tickAfter(wait time.Duration) {
	w := &c.watch
	if w.due = time.Now().Add(wait); w.timer == nil {
		w.timer = time.AfterFunc(wait, c.tick)
	} else {
		w.timer.Reset(wait)
	}
}

func (c *outbound) tick() {
	c.mu.Lock()
	w := &c.watch
	late := time.Since(w.due)
	if c.closed || late < 0 { // the timer was set again as it fired
		c.mu.Unlock()
		return
	}
	if !w.ticking {
		c.failLocked(ending{cause: errStale})
		return
	}
	heard := c.heard.Swap(false)
	w.doubt = w.doubt && !heard
	c.count(heard, late)
	switch patience := c.remote.patience(); {
	case c.established && len(c.waiting) == 0 && !w.doubt:
		w.ticking = false
		c.tickAfter(idleTimeout)
		c.mu.Unlock()
	case w.silence >= patience+lastChance,
		w.silence >= patience && c.socket.Conn == nil,
		w.silence >= patience && c.heavy: // only closing frees a caller who is stuck in a write
		c.failLocked(c.silenceEnding())
	case w.silence >= patience && (!w.givenUp || len(c.waiting) > 0):
		w.givenUp, w.doubt = true, true
		c.tickAfter(tickInterval)
		c.failCalls(c.silenceEnding())
	case w.quiet >= stallTimeout:
		c.failLocked(ending{cause: c.unreachable(errors.New("the connection has stalled"))})
	case c.established && (!heard || w.unpinged >= pingAnyway):
		w.unpinged = 0
		c.tickAfter(tickInterval)
		c.push(newFrame(header{typ: framePing}, ""), false)
	default:
		c.tickAfter(tickInterval)
		c.mu.Unlock()
	}
}

func (c *outbound) silenceEnding() ending {
	return ending{cause: c.unreachable(errors.New("it does not answer")), state: silent}
}

// count adds one tick to the silences, or ends them.
func (c *outbound) count(heard bool, late time.Duration) {
	w, weight := &c.watch, tickInterval
	if late > lateTick {
		weight = lateTickWeight
	}
	w.unpinged += tickInterval
	if w.quiet += weight; heard {
		w.quiet = 0
	}
	if reads := c.remote.reads.Load(); reads != w.reads {
		c.remote.wasSlow(w.silence-tickInterval, w.givenUp) // the first silent tick comes before any ping
		w.reads, w.silence, w.givenUp = reads, 0, false
	} else {
		w.silence += weight
	}
}
