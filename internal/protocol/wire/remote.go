package wire

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/stack"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// lanes is the most connections to one remote. The first is for small calls;
	// the others carry bulk, and each can keep a core busy with TLS.
	lanes = 4
	// A bulk lane is dialled only once the open ones have more calls than this.
	dialLoad = 3
	// After a further lane's dial has failed, none is dialled for sharingTime.
	sharingTime = 30 * time.Second
	// A remote that is down is dialled again after pauses that grow between these,
	firstProbePause   = 25 * time.Millisecond
	longestProbePause = time.Second
	// until nobody has asked for it for this long. Then its failure is forgotten.
	forgetAfter        = 5 * time.Minute
	sparingForgetAfter = 2 * time.Second // see PoolConfig.Sparing
	// Slowness adds to a remote's patience for slowMemory, and at most maxExtraPatience.
	slowMemory       = 10 * time.Second
	maxExtraPatience = 4 * time.Second
)

// health is what is known of a remote.
type health int32

const (
	healthy  health = iota // or not tried yet
	refusing               // it fails quickly, so each call may try for itself
	silent                 // trying it costs a wait, which only the probe pays
)

var errPoolClosed = vault.Errorf(vault.Unavailable, "the connections have been closed")

// Remote is one node as a Caller. It remembers whether the node is down.
type Remote struct {
	pool *Pool
	remoteKey
	state     atomic.Int32  // a health; written under mu
	reads     atomic.Uint64 // grows whenever any lane receives bytes
	lastHeard atomic.Int64  // by the pool's clock
	leeway    leeway
	slow      atomic.Bool
	slowUntil atomic.Int64 // by its own word, and the pool's clock
	apart     atomic.Uint64

	mu           sync.Mutex
	lanes        [lanes]*outbound
	cause        error         // why it is down
	silence      time.Duration // for which it was waited for then
	wanted       time.Duration
	probe        *time.Timer
	probePause   time.Duration
	sharingUntil time.Duration // by the pool's clock
}

// AnswersApart counts the answers that the node has given to this client while it was out of touch with the other site.
func (r *Remote) AnswersApart() uint64 { return r.apart.Load() }

// Call implements Caller.
func (r *Remote) Call(ctx context.Context, method Spec, request, reply Message) error {
	stack.Grow()
	got, err := r.send(ctx, method, request, borrows(reply))
	if errors.Is(err, errStale) {
		got, err = r.send(ctx, method, request, borrows(reply))
	}
	if err != nil {
		return err
	}
	pace.Advance(ctx)
	if len(got.bytes) >= bulkBytes {
		r.pool.ExpectBulk(method.Name)
	}
	if err := got.decode(reply); err != nil {
		reply.Reset()
		return vault.Errorf(vault.Unknown, "%s: malformed reply from %s: %w", method.Name, r.address, err)
	}
	return nil
}

func (r *Remote) send(ctx context.Context, method Spec, request Message, borrows bool) (body, error) {
	if ctx.Err() != nil {
		return body{}, gaveUp(vault.Unavailable, r.address, context.Cause(ctx))
	}
	f, err := lendingFrame(frameCall, 0, method.Name, request)
	if err != nil {
		return body{}, err
	}
	bulk := method.Is(Bulk) || slices.Contains(r.pool.bulkMethods(), method.Name)
	c, err := r.connection(f.size(), bulk)
	if err != nil {
		f.release()
		return body{}, unanswered{err}
	}
	if f.lent != nil {
		return c.callLending(ctx, f, borrows)
	}
	return c.call(ctx, f, borrows)
}

// connection picks the lane for a request of a size, whose reply may be large.
func (r *Remote) connection(size int, bulkReply bool) (*outbound, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pool.closed.Load() {
		return nil, errPoolClosed
	}
	if state := health(r.state.Load()); state != healthy {
		if r.wanted = r.pool.now(); state == silent {
			return nil, r.cause
		}
	}
	lane := 0
	crowding := size >= bulkBytes/8 && r.lanes[0] != nil && r.lanes[0].queuedBytes() >= bulkBytes
	slow := size >= leastTimedBytes && r.slack() > DefaultPatience
	if size >= bulkBytes || bulkReply || crowding || slow {
		lane = 1
		for next := 2; next < lanes; next++ {
			if r.loadOf(next) < r.loadOf(lane) {
				lane = next
			}
		}
	}
	if r.pool.now() < r.sharingUntil && !r.lanes[lane].isOpen() {
		if open := r.leastLoadedOpen(); open != nil {
			return open, nil
		}
	}
	return r.open(lane), nil
}

// leastLoadedOpen returns nil if no lane is open, and the first lane only if no other is. The caller holds mu.
func (r *Remote) leastLoadedOpen() (best *outbound) {
	for _, c := range r.lanes {
		if c.isOpen() && (best == nil || best.lane == 0 || c.load.Load() < best.load.Load()) {
			best = c
		}
	}
	return best
}

// makesDoWithout follows a dial that failed, as it does at a proxy that allows only a few tunnels. If another lane is
// open, it reports true, and calls share the open ones for a while.
func (r *Remote) makesDoWithout() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leastLoadedOpen() == nil {
		return false
	}
	r.sharingUntil = r.pool.now() + sharingTime
	return true
}

func (r *Remote) loadOf(lane int) int32 {
	if r.lanes[lane] == nil {
		return dialLoad
	}
	return r.lanes[lane].load.Load()
}

// open returns a lane's connection, and dials it if need be. The caller holds mu.
func (r *Remote) open(lane int) *outbound {
	if c := r.lanes[lane]; c == nil || c.ended.Load() {
		r.lanes[lane] = dial(r, lane)
	}
	return r.lanes[lane]
}

// Down reports whether the node failed and has not been heard from since.
// While anyone keeps asking, it is probed in the background.
func (r *Remote) Down() bool {
	if health(r.state.Load()) == healthy {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted = r.pool.now()
	return true
}

// Silent reports whether the node is down in the way that costs a wait to find out.
func (r *Remote) Silent() bool { return health(r.state.Load()) == silent }

// WaitedFor returns how long a node that is Silent had been so when it was last given up.
func (r *Remote) WaitedFor() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.silence
}

// HeardWithin reports whether the node gave a sign of life in the last d.
func (r *Remote) HeardWithin(d time.Duration) bool {
	last := time.Duration(r.lastHeard.Load())
	return last != 0 && r.pool.now()-last <= d
}

// heard records an answer.
func (r *Remote) heard() {
	r.lastHeard.Store(int64(r.pool.now()))
	if health(r.state.Load()) != healthy {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.state.Store(int32(healthy))
	}
}

// CalledUs records a call from the node. That does not prove that the node can be
// reached, but it is a reason to probe at once.
func (r *Remote) CalledUs() {
	if health(r.state.Load()) == healthy {
		r.lastHeard.Store(int64(r.pool.now()))
	} else if !r.HeardWithin(firstProbePause) {
		r.lastHeard.Store(int64(r.pool.now()))
		r.redial()
	}
}

// Suspect takes word that another has found the node silent for so long. The node is
// pinged, and is down only if it stays silent here too, for the rest of the patience.
func (r *Remote) Suspect(silence time.Duration) {
	r.mu.Lock()
	if r.pool.closed.Load() || health(r.state.Load()) != healthy {
		r.mu.Unlock()
		return
	}
	c := r.open(0)
	r.mu.Unlock()
	c.takeReport(silence)
}

// lost learns from a connection's end.
func (r *Remote) lost(c *outbound, end ending) {
	r.mu.Lock()
	if r.lanes[c.lane] == c {
		r.lanes[c.lane] = nil
	}
	if end.state == healthy && r.probe == nil && health(r.state.Load()) == silent { // it may have been the probe
		r.probe = time.AfterFunc(longestProbePause, r.redial)
	}
	r.mu.Unlock()
	r.failed(end)
}

func (r *Remote) failed(end ending) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if end.state == healthy || r.pool.closed.Load() {
		return
	}
	if health(r.state.Swap(int32(end.state))) == healthy {
		r.wanted, r.probePause = r.pool.now(), firstProbePause
		if tell := r.pool.config.OnSuspect; tell != nil && end.state == refusing && r.lastHeard.Load() != 0 {
			go tell(r.node)
		}
	}
	r.cause, r.silence = end.cause, end.silence
	pause := r.probePause
	if end.state == silent {
		pause = 0 // a dial that is waiting notices the node's return at once
	}
	if r.probe == nil {
		r.probePause = min(2*r.probePause, longestProbePause)
		r.probe = time.AfterFunc(pause, r.redial)
	}
}

func (r *Remote) redial() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopProbe()
	switch {
	case r.pool.closed.Load() || health(r.state.Load()) == healthy:
	case r.pool.now()-r.wanted > r.forgetAfter():
		r.state.Store(int32(healthy))
	default:
		go r.open(0).ping()
	}
}

func (r *Remote) forgetAfter() time.Duration {
	if sparing := r.pool.config.Sparing; sparing != nil && r.lastHeard.Load() == 0 && sparing() {
		return sparingForgetAfter
	}
	return forgetAfter
}

func (r *Remote) stopProbe() {
	if r.probe != nil {
		r.probe.Stop()
		r.probe = nil
	}
}

func (r *Remote) close() {
	r.mu.Lock()
	r.stopProbe()
	open := r.lanes
	r.mu.Unlock()
	for _, c := range open {
		if c != nil {
			c.fail(ending{cause: errPoolClosed})
		}
	}
}

// wasSlow records a silence that ended well. A node that is short of CPU shows short
// silences before a long one. If a second node does, their neighbours will too. One that has
// already been given up on may have been paused instead, so it earns less, and only for itself.
func (r *Remote) wasSlow(silence time.Duration, givenUp bool) {
	if now := r.pool.now(); givenUp {
		r.leeway.raise(now, r.leeway.at(now)+time.Second)
	} else if silence > 0 {
		r.leeway.raise(now, 4*silence)
		if last := r.pool.lastSlow.Swap(r); last != nil && last != r && last.leeway.at(now) > 0 {
			r.pool.leeway.raise(now, max(4*silence, last.leeway.at(now)))
		}
	}
}

func (r *Remote) patience() time.Duration { return r.pool.config.Patience + r.extraPatience() }

func (r *Remote) extraPatience() time.Duration {
	now := r.pool.now()
	return max(r.leeway.at(now), r.pool.leeway.at(now), r.slack()-r.pool.config.Patience)
}

// leeway is patience earned by slowness, which lapses. Times are by the pool's clock.
type leeway struct{ extra, earned atomic.Int64 }

func (l *leeway) at(now time.Duration) time.Duration {
	if now-time.Duration(l.earned.Load()) > slowMemory {
		return 0
	}
	return time.Duration(l.extra.Load())
}

func (l *leeway) raise(now, extra time.Duration) {
	if extra = min(extra, maxExtraPatience); extra >= l.at(now) {
		l.extra.Store(int64(extra))
		l.earned.Store(int64(now))
	}
}
