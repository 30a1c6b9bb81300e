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

// A call that lags proves little, since it may be large or its node busy. One that stands out (see lag.go) only starts
// a round of probes, in which the suspect and a few cellmates get the same small probes at the same time.
const (
	// probeGap is the least time between two rounds for one node.
	probeGap = 500 * time.Millisecond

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
		return &ProbeReply{Late: int64(p.lateness.Worst())}, err
	})
}

// lateAlone is a first, cheap round, in which this node is the suspect or the only control.
// If the control is late too, no later lag that is not far longer is worth a probe.
func (p *Peers) lateAlone(suspect, control wire.Caller) bool {
	if !p.suspicions.Allow() {
		return false
	}
	ctx, cancel := context.WithTimeout(p.life, probeTimeout)
	defer cancel()
	one, other := startProbing(ctx, suspect, probesPerRound), startProbing(ctx, control, 1)
	for pace.Sleep(ctx, probeTick) {
		if !other.over.Load() {
			continue
		}
		if over := one.over.Load(); one.worst() > site.Allowance(other.worst(), p.lateness.Worst()) {
			return true
		} else if over {
			break
		}
	}
	p.overload.note(other.worst())
	return false
}

// askOthersToProbe does not wait for this node's verdict, which may be stuck behind a lost packet for seconds.
func (p *Peers) askOthersToProbe(id vault.NodeID) {
	for _, member := range p.membersBut(id, p.Self().SiteID(), p.Self().CellID()) {
		go func() { _, _ = joinProbing.Call(p.life, member, &SlowVote{Node: uint32(id)}) }()
	}
}

func (p *Peers) serveJoinProbing(_ context.Context, _ *vault.Identity, request *SlowVote) (*Ping, error) {
	if id := vault.NodeID(request.Node); id != p.identity.Node {
		if n := p.node(id); n != nil && n.mate != nil {
			go p.watchSlowness(id, func() {})
		}
	}
	return &Ping{}, nil
}

func (p *Peers) askForProbe() {
	p.probeRequests.Do(func() {
		for _, member := range p.membersBut(0, p.Self().SiteID(), p.Self().CellID()) {
			go func() { _, _ = askForProbe.Call(p.life, member, &Ping{}) }()
		}
	})
}

func (p *Peers) serveProbeRequest(_ context.Context, from *vault.Identity, _ *Ping) (*Ping, error) {
	if n := p.node(from.Node); n != nil && n.mate != nil && p.slowVotes.fewAsk(from.Node) {
		go func() {
			if !n.probing.Load() && p.lateAlone(n.caller, p.local) {
				p.watchSlowness(from.Node, func() {})
			}
		}()
	}
	return &Ping{}, nil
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

// controlsFor returns, in random order, the other cellmates with which a suspect can be compared.
func (p *Peers) controlsFor(id vault.NodeID) []wire.Caller {
	others := slices.DeleteFunc(p.membersBut(id, p.Self().SiteID(), p.Self().CellID()), func(c wire.Caller) bool { return wire.Down(c) || wire.Slow(c) })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

func (p *Peers) failsProbes(id vault.NodeID, onFailing func()) bool {
	others := p.controlsFor(id)
	if len(others) < controls {
		return false
	}
	ctx, cancel := context.WithTimeout(p.life, probeTimeout)
	defer cancel()
	p.lateness.Worst()
	suspect := startProbing(ctx, p.Node(id), probesPerRound)
	var fellows []*probing
	for _, other := range others[:controls] {
		fellows = append(fellows, startProbing(ctx, other, probesPerRound))
	}
	// Time that either end spent waiting for a processor is no evidence.
	var late time.Duration
	for heard := false; pace.Sleep(ctx, probeTick); {
		late = max(late, p.lateness.Worst())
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

func startProbing(ctx context.Context, node wire.Caller, probes int) *probing {
	b := &probing{sent: time.Now()}
	go func() {
		defer b.over.Store(true)
		var err error
		for i := 1; i <= probes && err == nil; i++ {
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
