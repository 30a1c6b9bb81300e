package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node times the work that it does anyway: its log's writes, and its prompt calls to each cellmate. Each is the
// yardstick for the others. Overload makes all of them late, so none stands out, and no probe adds to the load.
const (
	// lagMemory is how long a time is evidence.
	lagMemory = 3 * time.Second
	// A node acts on suspicionBurst suspicions, and then on one in each voteLife.
	suspicionBurst = 4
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

func (t *timing) note(took time.Duration) {
	now := time.Now()
	t.begin(now)
	t.end(now.Add(-took))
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
	lag := time.AfterFunc(site.LagAfter, func() {
		for p.lateness.Woke(began.Add(site.LagAfter)); !ended.Load() && !p.judgeLag(id, time.Since(began)) && pace.Sleep(p.life, time.Since(began)); {
		}
	})
	return func() {
		lag.Stop()
		ended.Store(true)
		t.end(began)
	}
}

// judgeLag reports whether there is no more to do about work of a node that has taken so long.
func (p *Peers) judgeLag(id vault.NodeID, took time.Duration) bool {
	if wire.Slow(p.Node(id)) || p.Demoted() {
		return true
	}
	now := time.Now()
	mates := p.worstsBut(id, now)
	if len(mates) < controls { // a mere follower calls only its leader, who times it in turn
		return true
	}
	overload, _ := p.overload.worst(now)
	late := max(overload, p.lateness.Worst())
	standsOut := func(usual time.Duration) bool { return took > site.Allowance(usual, late)-site.LagAfter }
	amongMates := standsOut(mates[len(mates)-maxSlow])
	if id == p.identity.Node {
		if others := p.controlsFor(id); amongMates && len(others) > 0 && p.lateAlone(p.local, others[0]) {
			p.askForProbe()
		}
		return amongMates
	}
	// If a second cellmate lags too, the fault may be in this node's link.
	// When what it sends is lost, the others wait for nothing and notice nothing.
	ownLink := mates[len(mates)-1] > site.LagAfter/2
	if disk, _ := p.disk.worst(now); !standsOut(disk) || !amongMates && !ownLink {
		return false
	}
	n := p.node(id)
	if n == nil || !n.screening.CompareAndSwap(false, true) {
		return true
	}
	defer n.screening.Store(false)
	if !n.probing.Load() && p.lateAlone(n.caller, p.local) {
		p.askForProbe()
		if amongMates {
			go p.watchSlowness(id, sync.OnceFunc(func() { p.askOthersToProbe(id) }))
		}
	}
	return true
}

// worstsBut returns, in order, the worst times of the other cellmates that have been called lately.
func (p *Peers) worstsBut(id vault.NodeID, now time.Time) (worsts []time.Duration) {
	for _, member := range p.Members() {
		if other := member.NodeID(); other != id && other != p.identity.Node {
			if n := p.node(other); n != nil && !wire.Down(n.caller) && !wire.Slow(n.caller) {
				if worst, known := n.calls.worst(now); known {
					worsts = append(worsts, worst)
				}
			}
		}
	}
	slices.Sort(worsts)
	return worsts
}
