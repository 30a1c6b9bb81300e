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
	// SuspectAfter is the silence at which a ping has gone unanswered for a tick.
	SuspectAfter = 2 * tickInterval
	// pingAnyway keeps the server sure of a caller that only listens.
	pingAnyway = 10 * time.Second
	// idleTimeout closes a connection that nobody uses, well before the server would.
	idleTimeout = silenceTimeout / 2
)

// watch finds out when a remote stops answering. It judges by silence on the
// connection and not by a call's age, so a handler may take as long as it advances: see stuck.go.
type watch struct {
	timer    *time.Timer
	due      time.Time
	ticking  bool // else the timer is the idle timeout
	pongOwed bool // no call waits, but the remote still owes a sign of life
	givenUp  bool // the silence has already failed the calls
	told     bool // OnSuspect has heard of the silence
	hasty    bool // this silence falls in a rush
	reads    uint64
	reported time.Duration // how long another had found the remote silent when this silence began
	silence  time.Duration // of the remote, on all of its connections
	quiet    time.Duration // of this connection
	unpinged time.Duration
	slack    time.Duration // the most that the path has explained during this quiet

	lookup     time.Duration // spent waiting for a name server
	lateLookup bool          // the connection's channel of that name is closed
}

// startWatch makes sure that the watch ticks. The caller holds mu.
func (c *outbound) startWatch() {
	w := &c.watch
	if w.ticking {
		return
	}
	w.ticking, w.givenUp, w.silence, w.quiet, w.reads = true, false, 0, 0, c.remote.reads.Load()
	w.told, w.reported = false, 0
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
	w := &c.watch
	c.mu.Lock()
	due := w.due
	c.mu.Unlock()
	late := c.remote.pool.Lateness().Woke(due)
	c.mu.Lock()
	if c.closed || late < 0 || !w.due.Equal(due) { // the timer was set again as it fired
		c.mu.Unlock()
		return
	}
	if !w.ticking {
		c.failLocked(ending{cause: errStale})
		return
	}
	if c.lookingUp.Load() {
		c.awaitLookup()
		return
	}
	heard := c.heard.Swap(false)
	w.pongOwed = w.pongOwed && !heard
	c.count(heard, late)
	if w.quiet <= tickInterval {
		w.slack = 0
	}
	w.slack = max(w.slack, c.slack())
	w.hasty = c.established && w.silence > 0 && c.hasty()
	c.reportSuspicion()
	switch patience := c.patience(); {
	case c.established && len(c.waiting) == 0 && !w.pongOwed:
		w.ticking = false
		c.tickAfter(idleTimeout)
		c.mu.Unlock()
	case w.silence >= patience+c.lastChance(),
		w.silence >= patience && c.socket.Conn == nil,
		w.silence >= patience && c.heavy: // only closing frees a caller who is stuck in a write
		c.failLocked(c.silenceEnding())
	case w.silence >= patience && (!w.givenUp || len(c.waiting) > 0):
		w.givenUp, w.pongOwed = true, true
		c.tickAfter(tickInterval)
		c.failCalls(c.silenceEnding())
	case w.quiet >= c.longestQuiet():
		c.noteStall(w.quiet)
		c.failLocked(ending{cause: c.unreachable(c.blameProxy("the connection has stalled"))})
	case c.established && (!heard && w.unpinged >= w.slack/pingsPerSlack || w.unpinged >= pingAnyway):
		w.unpinged = 0
		c.tickAfter(tickInterval)
		c.push(newFrame(header{typ: framePing}, ""), false)
	default:
		c.tickAfter(tickInterval)
		c.mu.Unlock()
	}
}

// awaitLookup fails the calls once a lookup has taken too long, but never the dial. It releases mu.
func (c *outbound) awaitLookup() {
	w := &c.watch
	w.lookup += tickInterval
	c.tickAfter(tickInterval)
	if w.lookup < lookupPatience() {
		c.mu.Unlock()
		return
	}
	if !w.lateLookup {
		w.lateLookup = true
		close(c.lateLookup)
	}
	c.failCalls(ending{cause: c.unreachable(errLateLookup), state: silent, nothingRan: true})
}

// patience is how long this connection's own silence may last. One silence costs one wait:
// what others have waited counts too, and so does the verdict of another lane.
func (c *outbound) patience() time.Duration {
	if c.lane != 0 && health(c.remote.state.Load()) == silent {
		return max(c.watch.slack, tickInterval)
	}
	if c.watch.hasty {
		return max(SuspectAfter-c.watch.reported, tickInterval)
	}
	return max(c.remote.patience()-c.watch.reported, c.watch.slack, tickInterval)
}

// longestQuiet is how long this connection may be silent while others to its remote are not.
// A client's may pass a proxy or a firewall that has dropped it alone.
func (c *outbound) longestQuiet() time.Duration {
	if c.established && c.remote.pool.isClient() {
		return max(c.remote.patience()+lastChance, c.watch.slack)
	}
	return max(stallTimeout, c.watch.slack)
}

// lastChance is longer for a handshake that keeps its place. See Pool.Queue.
func (c *outbound) lastChance() time.Duration {
	if !c.established && c.queuing.Load() {
		return handshakeTimeout - DefaultPatience - maxExtraPatience
	}
	return lastChance
}

func (c *outbound) reportSuspicion() {
	w, r := &c.watch, c.remote
	suspect := w.silence >= SuspectAfter+r.extraPatience()/2 || w.hasty && w.silence >= tickInterval
	if tell := r.pool.config.OnSuspect; tell != nil && !w.told && suspect && health(r.state.Load()) == healthy {
		w.told = true
		go tell(r.node)
	}
}

// takeReport pings, and counts a silence that another has seen unless the remote is heard.
func (c *outbound) takeReport(silence time.Duration) {
	c.mu.Lock()
	if !c.closed {
		w := &c.watch
		if c.startWatch(); w.silence == 0 { // the ping gets a whole tick
			w.reads = c.remote.reads.Load()
			c.tickAfter(tickInterval)
		}
		w.told, w.reported = true, max(silence-w.silence, 0)
	}
	c.mu.Unlock()
	c.ping()
}

func (c *outbound) silenceEnding() ending {
	cause := c.unreachable(c.blameProxy("it does not answer"))
	if c.socket.Conn != nil {
		cause = muteError{cause}
	}
	return ending{cause: cause, state: silent, silence: c.watch.silence}
}

type muteError struct{ error }

func (e muteError) Unwrap() error { return e.error }

// Mute reports whether a node took the connection and then said nothing: it is paused, or swamped.
func Mute(err error) bool {
	_, mute := errors.AsType[muteError](err)
	return mute
}

// count adds one tick to the silences, or ends them.
func (c *outbound) count(heard bool, late time.Duration) {
	w, weight := &c.watch, tickInterval
	if late > lateTick {
		weight = lateTickWeight
	}
	w.unpinged += tickInterval
	if w.quiet += weight; heard {
		c.noteStall(w.quiet)
		w.quiet = 0
	}
	if reads := c.remote.reads.Load(); reads != w.reads {
		c.remote.wasSlow(w.silence-tickInterval, w.givenUp) // the first silent tick comes before any ping
		w.reads, w.silence, w.givenUp, w.told, w.reported = reads, 0, false, false, 0
	} else {
		w.silence += weight
	}
}
