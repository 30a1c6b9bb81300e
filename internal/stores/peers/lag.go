package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node times the work that it does anyway: its log's writes, and its prompt calls to each cellmate. Work that lags
// proves little, since it may be large, so it only starts a watch (see watch.go). The disk and the calls are each
// other's yardstick. Overload makes both late, so neither stands out, and no probe adds to the load.
const (
	// lagAfter is the age at which work is first compared.
	lagAfter = 50 * time.Millisecond
	// Work stands out if it takes lagFactor times as long as its yardstick.
	lagFactor = 2
	// lagMemory is how long a time is evidence.
	lagMemory = 3 * time.Second
	// A lag that has started a watch stops others like it from doing so for restFactor times its length.
	restFactor = 20
)

// timing is how long one kind of work has taken lately.
type timing struct {
	mu      sync.Mutex
	running int
	moved   time.Time // when one last ended, or began with none running
	longest recentMax
}

func (t *timing) begin(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running++; t.running == 1 {
		t.moved = now
	}
}

func (t *timing) end(began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running, t.moved = t.running-1, time.Now()
	t.longest.note(t.moved, t.moved.Sub(began))
}

// worst includes the work that is under way. It reports false if there has been none lately.
func (t *timing) worst(now time.Time) (time.Duration, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	worst, idle := t.longest.at(now), now.Sub(t.moved)
	if t.running > 0 {
		return max(worst, idle), true
	}
	return worst, idle < lagMemory
}

// recentMax is the longest of the times noted in the last one or two lagMemory.
type recentMax struct {
	since        time.Time
	older, newer time.Duration
}

func (m *recentMax) note(now time.Time, took time.Duration) {
	m.at(now)
	m.newer = max(m.newer, took)
}

func (m *recentMax) at(now time.Time) time.Duration {
	if age := now.Sub(m.since); age >= 2*lagMemory {
		*m = recentMax{since: now}
	} else if age >= lagMemory {
		*m = recentMax{since: m.since.Add(lagMemory), older: m.newer}
	}
	return max(m.older, m.newer)
}

// WatchDisk times a write to this node's log. A node that serves all of its cell's clients
// gets no calls that would show its disk to the others.
func (p *Peers) WatchDisk() (done func()) { return p.timed(p.identity.Node, &p.disk) }

// timed times one piece of a node's work. If that lags, it is judged each time that its age has doubled.
func (p *Peers) timed(id vault.NodeID, t *timing) (done func()) {
	began := time.Now()
	t.begin(began)
	var ended atomic.Bool
	lag := time.AfterFunc(lagAfter, func() {
		p.lateness.Woke(began.Add(lagAfter))
		for !ended.Load() && !wire.Slow(p.Node(id)) {
			took := time.Since(began)
			if p.standsOut(id, took) && p.lagRation.allows(took) {
				p.startWatch(ownLag)
			}
			if !pace.Sleep(p.life, took) {
				return
			}
		}
	})
	return func() {
		lag.Stop()
		ended.Store(true)
		t.end(began)
	}
}

// standsOut compares a call with this node's disk, and its disk with its calls.
func (p *Peers) standsOut(id vault.NodeID, took time.Duration) bool {
	now := time.Now()
	usual, _ := p.disk.worst(now)
	if id == p.identity.Node {
		mates := p.matesWorsts(now)
		if len(mates) < leastFellows { // a mere follower calls only its leader, who times it in turn
			return false
		}
		usual = mates[len(mates)/2]
	}
	return took > lagFactor*max(usual, p.lateness.Worst())
}

// matesWorsts returns, in order, the worst times of the cellmates that have been called lately.
func (p *Peers) matesWorsts(now time.Time) (worsts []time.Duration) {
	for _, member := range p.Members() {
		if mate := p.mate(member.NodeID()); mate != nil && !mate.Down() && !mate.Slow() {
			if worst, known := mate.calls.worst(now); known {
				worsts = append(worsts, worst)
			}
		}
	}
	slices.Sort(worsts)
	return worsts
}

// lagRation lets lags start watches the more seldom, the longer they are. One that is far longer than the last always may.
type lagRation struct {
	mu   sync.Mutex
	at   time.Time
	took time.Duration
}

func (r *lagRation) allows(took time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if took < lagFactor*r.took && time.Since(r.at) < min(restFactor*r.took, voteLife) {
		return false
	}
	r.at, r.took = time.Now(), took
	return true
}
