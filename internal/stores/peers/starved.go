package peers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Probes excuse a wait for a processor, since to demote a node that is only busy would pass its load to the next.
// A starved node is another matter: its hypervisor or other programs take the CPU, and a cellmate would do better.
// Only the kernel can tell the two apart. So a node in a rush asks it each second, and tells its cellmates if it
// is starved. Each that is on another host, and far better off, votes it slow.
const (
	readingGap = time.Second
	// A node is starved if, in starvedReadings in a row, its work took starvedSlowdown times as long as it ran,
	// and its threads together lost leastLost to that.
	starvedReadings = 2
	starvedSlowdown = 3
	leastLost       = readingGap / 2
	// betterOff is how many times less a voter's own slowdown must be.
	betterOff = 2
	// Demotion takes a node's load away, and with it the evidence. So it goes on asking for starvedFor.
	starvedFor = time.Minute
)

var tellStarved = wire.NewMethod[Starved, Ping]("peers.starved", vault.RoleNode, wire.AnyStage)

// CPUTimes are running totals from the kernel.
type CPUTimes struct {
	// Ran and Waited are of this process's threads: on a processor, and ready for one.
	Ran, Waited time.Duration
	// Busy and Stolen are of the host's processors: at work, and kept from it by a hypervisor.
	Busy, Stolen time.Duration
}

// since returns how many times as long the process's work took as it ran, and the time that it lost so.
func (t CPUTimes) since(old CPUTimes) (slowdown float64, lost time.Duration) {
	ran, busy := t.Ran-old.Ran, t.Busy-old.Busy
	if ran <= 0 || busy <= 0 {
		return 1, 0
	}
	slowdown = (1 + float64(t.Waited-old.Waited)/float64(ran)) * (1 + float64(t.Stolen-old.Stolen)/float64(busy))
	return slowdown, time.Duration((slowdown - 1) * float64(ran))
}

// cpuWatch is what a node knows of its own share of its host.
type cpuWatch struct {
	watching atomic.Bool
	mu       sync.Mutex
	slowdown float64 // by the last reading, or 0 outside a rush
}

func (w *cpuWatch) note(slowdown float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.slowdown = slowdown
}

func (w *cpuWatch) lastSlowdown() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.slowdown, 1)
}

// watchCPUInRush is called for each incoming call.
func (p *Peers) watchCPUInRush() {
	if p.slowness == nil || p.slowness.ReadCPU == nil || p.cpu.watching.Load() || !p.lateness.InRush() {
		return
	}
	if p.cpu.watching.CompareAndSwap(false, true) {
		go p.watchCPU()
	}
}

func (p *Peers) watchCPU() {
	defer p.cpu.watching.Store(false)
	defer p.cpu.note(0)
	var (
		last      CPUTimes
		inARow    int
		word      *Starved
		tellUntil time.Time
	)
	for awake := true; awake && (p.lateness.InRush() || time.Now().Before(tellUntil)); awake = pace.Sleep(p.life, readingGap) {
		if !slices.ContainsFunc(p.Members(), p.onAnotherHost) {
			continue
		}
		now := p.slowness.ReadCPU()
		if last == (CPUTimes{}) {
			last = now
		}
		slowdown, lost := now.since(last)
		p.cpu.note(slowdown)
		last, inARow = now, inARow+1
		if slowdown < starvedSlowdown || lost < leastLost {
			inARow = 0
		}
		if inARow >= starvedReadings {
			word, tellUntil = &Starved{Slowdown: slowdown}, time.Now().Add(starvedFor)
		}
		if time.Now().Before(tellUntil) {
			p.tellCellmates(word)
		}
	}
}

func (p *Peers) tellCellmates(word *Starved) {
	for _, member := range p.membersBut(0, p.Self().SiteID(), p.Self().CellID()) {
		go func() { _, _ = tellStarved.Call(p.life, member, word) }() // it is repeated
	}
}

func (p *Peers) onAnotherHost(node *site.Node) bool { return node.Host() != p.Self().Host() }

func (p *Peers) serveStarved(_ context.Context, from *vault.Identity, word *Starved) (*Ping, error) {
	node := p.Map().Node(from.Node)
	if node == nil || p.mate(from.Node) == nil {
		return &Ping{}, nil
	}
	few := p.slowVotes.fewAsk(from.Node)
	if few && p.onAnotherHost(node) && word.Slowdown >= betterOff*p.cpu.lastSlowdown() {
		p.voteSlow(from.Node)
	}
	return &Ping{}, nil
}
