package peers

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A call that lags proves little, since it may be large or its node busy. It only starts a round of probes,
// in which the suspect and a few cellmates get the same small probes at the same time.
const (
	// More than maxSlow nodes that lag within lagMemory of each other have a common cause.
	lagMemory = time.Second
	// probeGap is the least time between two rounds for one node.
	probeGap = 500 * time.Millisecond
	// When all nodes are overloaded every call lags, and probes would add to the load. So after a round that
	// finds the controls late too, a node starts no other for overloadRest, unless a cellmate has voted.
	overloadRest = 15 * time.Second

	// Twelve probes meet a loss of 30% in 99 rounds of 100. The first also tries the disk.
	probesPerRound = 12
	controls       = 3

	probeTick    = 10 * time.Millisecond
	probeTimeout = 10 * time.Second
)

var (
	probe       = wire.NewMethod[Probe, ProbeReply]("peers.probe", vault.RoleNode, wire.AnyStage)
	askForProbe = wire.NewMethod[Ping, Ping]("peers.askForProbe", vault.RoleNode, wire.AnyStage) // asks that the caller be probed
	joinProbing = wire.NewMethod[SlowVote, Ping]("peers.joinProbing", vault.RoleNode, wire.AnyStage)
	probeLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 10, QueueWeight: 1 << 10}
)

func (p *Peers) serveProbes(tryDisk func()) {
	syncs := batch.New(probeLimits, func(askers []struct{}) ([]struct{}, error) {
		tryDisk()
		return askers, nil
	})
	probe.Handle(p.server, func(ctx context.Context, _ *vault.Identity, request *Probe) (_ *ProbeReply, err error) {
		if request.Disk {
			_, err = syncs.Do(ctx, struct{}{}, 1)
		}
		return &ProbeReply{Late: int64(p.lateness.read())}, err
	})
}

// mateCaller reaches a cellmate, and notices when a call that should be prompt lags.
type mateCaller struct {
	*wire.Remote
	lagged func()
}

func (c *mateCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	if method.Is(wire.Prompt) {
		defer time.AfterFunc(site.LagAfter, c.lagged).Stop()
	}
	return c.Remote.Call(ctx, method, request, reply)
}

func (p *Peers) lagged(id vault.NodeID) {
	if wire.Slow(p.Node(id)) || p.Demoted() {
		return
	}
	// The fault may be this node's own. If what it sends is lost, the others wait for nothing and notice nothing.
	p.askForProbe()
	if p.slowVotes.standsOut(p.slowVotes.lagged, id) && !p.resting() {
		p.watchSlowness(id, sync.OnceFunc(func() { p.askOthersToProbe(id) }))
	}
}

// askOthersToProbe does not wait for this node's verdict, which may be stuck behind a lost packet for seconds.
func (p *Peers) askOthersToProbe(id vault.NodeID) {
	for _, member := range p.membersBut(id, p.Self().SiteID(), p.Self().CellID()) {
		go func() { _, _ = joinProbing.Call(p.life, member, &SlowVote{Node: uint32(id)}) }()
	}
}

func (p *Peers) serveJoinProbing(_ context.Context, _ *vault.Identity, request *SlowVote) (*Ping, error) {
	if id := vault.NodeID(request.Node); id != p.identity.Node && !p.resting() {
		if n := p.node(id); n != nil && n.mate {
			go p.watchSlowness(id, func() {})
		}
	}
	return &Ping{}, nil
}

// WatchDisk asks for this node to be probed unless the returned function is called promptly. A node
// that serves all of its cell's clients gets no calls that would show its disk to the others.
func (p *Peers) WatchDisk() (done func() bool) {
	return time.AfterFunc(site.LagAfter, p.askForProbe).Stop
}

func (p *Peers) askForProbe() {
	if p.Demoted() {
		return
	}
	p.probeRequests.Do(func() {
		for _, member := range p.membersBut(0, p.Self().SiteID(), p.Self().CellID()) {
			go func() { _, _ = askForProbe.Call(p.life, member, &Ping{}) }()
		}
	})
}

func (p *Peers) serveProbeRequest(_ context.Context, from *vault.Identity, _ *Ping) (*Ping, error) {
	if n := p.node(from.Node); n != nil && n.mate && p.slowVotes.standsOut(p.slowVotes.asked, from.Node) && !p.resting() {
		go p.watchSlowness(from.Node, func() {})
	}
	return &Ping{}, nil
}

func (p *Peers) resting() bool {
	last := p.overloaded.Load()
	return last != nil && time.Since(*last) < overloadRest
}

// watchSlowness probes a cellmate, and votes it slow if it fails. It goes on while the node is demoted.
// It calls failing when the node is late and the controls are not, before the node has been heard on that.
func (p *Peers) watchSlowness(id vault.NodeID, failing func()) {
	n := p.node(id)
	if n == nil || !n.probing.CompareAndSwap(false, true) {
		return
	}
	defer n.probing.Store(false)
	for {
		if p.failsProbes(id, failing) {
			p.voteSlow(id)
		}
		if !pace.Sleep(p.life, probeGap) || !n.remote.Slow() || !pace.Sleep(p.life, reprobeGap) {
			return
		}
	}
}

func (p *Peers) failsProbes(id vault.NodeID, onFailing func()) bool {
	self := p.Self()
	others := slices.DeleteFunc(p.membersBut(id, self.SiteID(), self.CellID()), func(c wire.Caller) bool { return wire.Down(c) || wire.Slow(c) })
	if len(others) < controls {
		return false
	}
	ctx, cancel := context.WithTimeout(p.life, probeTimeout)
	defer cancel()
	p.lateness.read()
	suspect := startProbing(ctx, p.Node(id))
	var fellows []*probing
	for _, i := range rand.Perm(len(others))[:controls] {
		fellows = append(fellows, startProbing(ctx, others[i]))
	}
	// Time that either end spent waiting for a processor is no evidence.
	var late time.Duration
	for heard := false; pace.Sleep(ctx, probeTick); {
		late = max(late, p.lateness.read())
		over := suspect.over.Load()
		worsts, finished := make([]time.Duration, len(fellows)), 0
		for i, fellow := range fellows {
			if fellow.over.Load() {
				finished++
			}
			worsts[i] = fellow.worst()
		}
		slices.Sort(worsts)
		switch failing := suspect.worst() > site.Allowance(worsts[controls/2], late); {
		case !failing && over:
			if max(worsts[controls/2], late) > site.LagAfter/2 {
				p.overloaded.Store(new(time.Now()))
			}
			return false
		case !failing || finished <= controls/2:
			heard = false
		case heard:
			return true
		default:
			onFailing()
			reply, err := probe.Call(ctx, p.Node(id), &Probe{})
			if err != nil {
				return false
			}
			heard, late = true, max(late, time.Duration(reply.Late))
		}
	}
	return false
}

// probing is one node's probes, one after another. It ends at the first that fails.
type probing struct {
	over atomic.Bool

	mu      sync.Mutex
	sent    time.Time
	longest time.Duration
}

func startProbing(ctx context.Context, node wire.Caller) *probing {
	b := &probing{sent: time.Now()}
	go func() {
		defer b.over.Store(true)
		var err error
		for i := 1; i <= probesPerRound && err == nil; i++ {
			_, err = probe.Call(ctx, node, &Probe{Disk: i == 1})
			b.mu.Lock()
			b.longest, b.sent = max(b.longest, time.Since(b.sent)), time.Now()
			b.mu.Unlock()
		}
	}()
	return b
}

// worst includes the probe that is under way.
func (b *probing) worst() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over.Load() {
		return b.longest
	}
	return max(b.longest, time.Since(b.sent))
}
