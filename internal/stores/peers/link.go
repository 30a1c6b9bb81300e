package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var (
	errCut       = vault.Errorf(vault.Unavailable, "the link between the sites is cut")
	errCutMidway = vault.Errorf(vault.Unknown, "the link between the sites was cut midway")
)

// link stands in for the line between the sites of a development cluster. It acts
// on whole calls and not on bytes, so a delay costs two timers and no throughput.
type link struct {
	rtt     atomic.Int64
	state   atomic.Pointer[linkState]
	setting sync.Mutex
}

type linkState struct {
	outbound, inbound bool            // which directions are cut
	whole             context.Context // ends with the next cut
	cut               context.CancelFunc
}

// SetLinkRTT adds a round trip to this node's calls to the other site. For development only.
func (p *Peers) SetLinkRTT(rtt time.Duration) { p.link.rtt.Store(int64(rtt)) }

// SetCut cuts or mends this node's link to the other site. For development only.
func (p *Peers) SetCut(cut bool) { p.link.set(cut, cut) }

// SetOneWayCut loses what this node sends to the other site, or what it receives
// from there. With only inbound set, its calls run but their replies are lost.
// The other site's nodes need the opposite setting. For development only.
func (p *Peers) SetOneWayCut(outbound, inbound bool) { p.link.set(outbound, inbound) }

func (l *link) set(outbound, inbound bool) {
	l.setting.Lock()
	defer l.setting.Unlock()
	old, next := l.state.Load(), &linkState{outbound: outbound, inbound: inbound}
	if old != nil && (old.outbound || !outbound) && (old.inbound || !inbound) { // nothing new is cut
		next.whole, next.cut = old.whole, old.cut
		l.state.Store(next)
		return
	}
	next.whole, next.cut = context.WithCancel(context.Background())
	l.state.Store(next)
	if old != nil {
		old.cut()
	}
}

// farCaller reaches a node at the other site.
type farCaller struct {
	link   *link
	remote *wire.Remote
}

func (c farCaller) Down() bool {
	state := c.link.state.Load()
	return state.outbound || state.inbound || c.remote.Down()
}

func (c farCaller) Slow() bool { return c.remote.Slow() }

func (c farCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	state := c.link.state.Load()
	if state.outbound {
		return errCut
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(state.whole, func() { cancel(errCut) })()

	rtt := time.Duration(c.link.rtt.Load())
	if rtt > 0 && !c.remote.Down() {
		began := time.Now()
		pace.Sleep(ctx, rtt/2)
		rtt -= time.Since(began) // the way back makes up for a timer that was late
	} else {
		rtt = 0
	}
	err := c.remote.Call(ctx, method, request, reply)
	if vault.KindOf(err) == vault.Unavailable && ctx.Err() != nil {
		return err
	}
	if rtt > 0 && !pace.Sleep(ctx, rtt) && state.whole.Err() == nil {
		reply.Reset()
		return vault.Errorf(vault.Unknown, "gave up waiting for the other site: %w", ctx.Err())
	}
	if state.inbound || state.whole.Err() != nil {
		reply.Reset() // the next try would add to it
		return errCutMidway
	}
	return err
}
