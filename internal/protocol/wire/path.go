package wire

import (
	"sync"
	"sync/atomic"
	"time"
)

// On a full link, TCP's own backoff silences a connection for seconds, and the smaller its share, the longer. A node
// that has died is silent too, but the bytes that came before came quickly. So each pool measures how fast its messages
// cross, and takes no silence for death that is shorter than the path needs for proofBytes.
//
// Only the receiver of a message can time it. A caller times the replies, and the server's pongs report on requests.
// On a quick path no message pauses twice, so nothing is measured and nothing changes.

const (
	// proofBytes keeps the wait for a dead node under two seconds wherever a connection carries 2 Mbit/s.
	proofBytes = 512 << 10
	// A path earns a silence of at most slackPerEvidence times as long as it has been seen to be slow.
	slackPerEvidence = 8
	// A path that explains over stallingSlack also explains slackPerStall times its longest stall, since each of TCP's
	// waits is twice the last.
	stallingSlack = 2 * DefaultPatience
	slackPerStall = 4
	// mostClientSlack outlasts eight of TCP's resends in a row.
	mostClientSlack = silenceTimeout / 2
	// On a slow path, pingsPerSlack pings are enough, and more would take a tenth of a small share.
	pingsPerSlack = 8
	// A path's pace is that of about the last paceBytes or paceTime.
	paceBytes = 1 << 20
	paceTime  = 16 * time.Second
	// A client remembers a slow path for longer than any silence that it bears. A node forgets it soon, since the small
	// calls of thousands wait for its verdicts.
	clientPaceMemory = silenceTimeout + time.Minute
	nodePaceMemory   = stallTimeout
	// longestStep is the most that one pause counts for, since either end may have slept.
	longestStep = 2 * time.Second
	// stepUnit is the unit in which a pong gives a step's time.
	stepUnit = 10 * time.Millisecond
	// leastTimedBytes is the size below which a message that came at once says nothing of the path.
	leastTimedBytes = 8 << 10
)

// step is a part of a message, and the time that it took to arrive.
type step struct {
	bytes int
	took  time.Duration
}

func (s step) pong() *frame {
	return newFrame(header{typ: framePong, detail: uint8(s.took / stepUnit), call: uint32(s.bytes)}, "")
}

func stepOf(pong header) step { return step{int(pong.call), time.Duration(pong.detail) * stepUnit} }

// arrival divides the frame that is being read into steps. It is the reader's, who zeroes it before each frame.
type arrival struct {
	since time.Time
	bytes int // since then
	steps int
}

// note counts bytes, and reports whether they end a step. The first step takes no time, since a single pause may be
// a process that froze, or one lost packet.
func (a *arrival) note(bytes int) (_ step, ended bool) {
	now := time.Now()
	if a.since.IsZero() {
		a.since = now
	}
	a.bytes += bytes
	last := step{a.bytes, min(now.Sub(a.since), longestStep)}
	if last.took < tickInterval {
		return step{}, false
	}
	if a.steps == 0 {
		last.took = 0
	}
	*a = arrival{since: now, steps: a.steps + 1}
	return last, true
}

// path is what a pool knows of the way to its nodes. Times are by the pool's clock.
type path struct {
	slowAt atomic.Int64 // the last step that took time, or 0

	mu      sync.Mutex
	bytes   float64
	took    time.Duration
	longest time.Duration // of the stalls since it has been slow
	last    *Remote       // whose step that was
	others  time.Duration // when another remote's last took time, or 0
}

// isClient reports whether the pool is not a node's.
func (p *Pool) isClient() bool { return p.config.Levels == nil }

// remembers reports whether a step at some time still says anything of the path.
func (p *Pool) remembers(at time.Duration) bool {
	memory := nodePaceMemory
	if p.isClient() {
		memory = clientPaceMemory
	}
	return at != 0 && p.now()-at < memory
}

// add counts a step on a connection to a remote.
func (p *path) add(r *Remote, s step) {
	if s.took == 0 && p.slowAt.Load() == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !r.pool.remembers(time.Duration(p.slowAt.Load())) {
		p.slowAt.Store(0)
		p.bytes, p.took, p.longest = 0, 0, 0
	}
	if s.took > 0 {
		if before := p.slowAt.Swap(int64(r.pool.now())); p.last != r {
			p.last, p.others = r, time.Duration(before)
		}
	}
	p.bytes += float64(s.bytes)
	p.took += s.took
	if excess := max(p.bytes/paceBytes, float64(p.took)/float64(paceTime)); excess > 1 {
		p.bytes /= excess
		p.took = time.Duration(float64(p.took) / excess)
	}
}

// slack returns how long a silence the path can explain. A client has one way to all nodes. Between nodes, one that is
// slow may be so by itself, and only two speak for the others.
func (p *path) slack(pool *Pool, to *Remote) time.Duration {
	if p.slowAt.Load() == 0 {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	shared := pool.isClient() || pool.remembers(p.others)
	if !pool.remembers(time.Duration(p.slowAt.Load())) || !shared && to != p.last {
		return 0
	}
	slack := time.Duration(float64(p.took) * min(proofBytes/max(p.bytes, 1), slackPerEvidence))
	if slack <= stallingSlack {
		p.longest = 0
	}
	if slack = max(slack, slackPerStall*p.longest); pool.isClient() {
		return min(slack, mostClientSlack)
	}
	return min(slack, stallTimeout)
}

// Slack returns how long a silence of any node the pool's path can explain. It is 0 on a quick path.
func (p *Pool) Slack() time.Duration { return p.path.slack(p, nil) }

// Rate returns the bytes a second that one connection has lately carried. It reports false unless the path is so slow
// that it explains a silence of DefaultPatience.
func (p *Pool) Rate() (bytesPerSecond int, slow bool) {
	if p.Slack() <= DefaultPatience {
		return 0, false
	}
	p.path.mu.Lock()
	defer p.path.mu.Unlock()
	return int(p.path.bytes / max(p.path.took, tickInterval).Seconds()), true
}

// noteStep runs in the reader, for a step of a request or of a reply.
func (c *outbound) noteStep(s step) {
	c.remote.pool.path.add(c.remote, s)
	c.invested.Add(int64(s.took))
}

// Proven returns the most bytes that the answered calls of one open connection to the node have carried.
func (r *Remote) Proven() (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.lanes {
		if c.isOpen() {
			bytes = max(bytes, c.carried.Load())
		}
	}
	return bytes
}

// noteStall counts what the steps leave out of a message's long pause, if the path is slow. The caller holds mu.
func (c *outbound) noteStall(quiet time.Duration) {
	if quiet <= longestStep || c.watch.slack <= stallingSlack {
		return
	}
	p := &c.remote.pool.path
	p.add(c.remote, step{took: min(quiet-longestStep, paceTime/2)})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.longest = max(p.longest, quiet)
}

// noteAnswer runs in the reader. It counts what no step has covered of a call's request and reply.
func (c *outbound) noteAnswer(requestBytes int) {
	covered := min(c.reported, requestBytes)
	c.reported -= covered
	if rest := requestBytes - covered + c.arrival.bytes; rest >= leastTimedBytes {
		c.remote.pool.path.add(c.remote, step{bytes: rest})
	}
	c.invested.Store(0)
}

// slack is how long a silence of this connection its path can explain. On a slow path, a message that is half way is
// waited for as long as it would take to send again, up to the time at which the server would give it up.
func (c *outbound) slack() time.Duration {
	slack := c.remote.slack()
	if slack <= stallingSlack {
		return slack
	}
	return max(slack, min(time.Duration(c.invested.Load()), silenceTimeout))
}

func (r *Remote) slack() time.Duration { return r.pool.path.slack(r.pool, r) }
