package peers

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// diskRest is the least time between two of the syncs that probes cost a node, however many probe it.
const diskRest = 50 * time.Millisecond

var (
	probe       = wire.NewMethod[Probe, ProbeReply]("peers.probe", vault.RoleNode, wire.AnyStage)
	probeLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 10, QueueWeight: 1 << 10}
)

func (p *Peers) serveProbes() {
	var tried time.Time
	syncs := batch.New(probeLimits, func(askers []struct{}) ([]struct{}, error) {
		if time.Since(tried) >= diskRest {
			p.slowness.TryDisk()
			tried = time.Now()
		}
		return askers, nil
	})
	probe.Handle(p.server, func(ctx context.Context, _ *vault.Identity, request *Probe) (_ *ProbeReply, err error) {
		if request.Disk {
			_, err = syncs.Do(ctx, struct{}{}, 1)
		}
		reply := &ProbeReply{Late: int64(p.lateness.Worst()), Stolen: p.theft.lately()}
		if p.Map().Level() >= vault.LineLevel {
			reply.Load, reply.Behind = p.vitals.load.Load()+1, p.vitals.behind.Load()
		}
		return reply, err
	})
}

// gauge probes one node during a watch, with one probe under way at most.
type gauge struct {
	id vault.NodeID
	to wire.Caller

	mu     sync.Mutex
	sent   time.Time // zero unless a probe is under way
	took   time.Duration
	reply  *ProbeReply // the last
	failed bool        // the last probe did
	waits  []time.Duration
}

// send leaves the disk out of the first probe, so that a node whose disk hangs still tells of its processors.
func (g *gauge) send(ctx context.Context) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.sent.IsZero() {
		return
	}
	g.sent = time.Now()
	request := &Probe{Disk: g.reply != nil}
	go func() {
		reply, err := probe.Call(ctx, g.to, request)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.took, g.sent, g.failed = time.Since(g.sent), time.Time{}, err != nil
		if err == nil {
			g.reply = reply
		}
	}()
}

// read ends a round. It reports false for a node that is down, which is another matter than being slow.
func (g *gauge) read() (reading, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.failed {
		g.waits = nil
		return reading{}, false
	}
	wait := g.took
	if !g.sent.IsZero() {
		wait = time.Since(g.sent)
	}
	g.waits = append(g.waits, wait)
	return reading{id: g.id, waits: g.waits[max(len(g.waits)-judgedRounds, 0):], reply: g.reply, demoted: wire.Slow(g.to)}, true
}
