package rebuild

import (
	"context"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Gated returns peers on which the other site is down until the cell has caught up with its twin.
// A cell that is behind would number its intents wrongly, and take old decisions for their answers.
func (s *Service) Gated() site.Peers { return gatedPeers{s.Peers, s} }

type gatedPeers struct {
	site.Peers
	service *Service
}

func (p gatedPeers) Node(id vault.NodeID) wire.Caller {
	if p.service.Stage() >= Stage_OPEN || p.Map().Node(id).GetSite() == p.Self().Site {
		return p.Peers.Node(id)
	}
	return gatedCaller{p.Peers.Node(id), p.service}
}

func (p gatedPeers) Cell(at vault.Site, cell vault.CellID) wire.Caller {
	if p.service.Stage() >= Stage_OPEN || at == p.Self().SiteID() {
		return p.Peers.Cell(at, cell)
	}
	return gatedCaller{p.Peers.Cell(at, cell), p.service}
}

// gatedCaller may be kept after the gate has opened.
type gatedCaller struct {
	to      wire.Caller
	service *Service
}

func (c gatedCaller) Down() bool { return c.service.Stage() < Stage_OPEN || wire.Down(c.to) }

func (c gatedCaller) Slow() bool { return wire.Slow(c.to) }

func (c gatedCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	if c.service.Stage() < Stage_OPEN {
		return vault.Errorf(vault.Unavailable, "it has not been reached since this cell started")
	}
	return c.to.Call(ctx, method, request, reply)
}

// Settled returns the log for services whose leader must not work from a state that may be old.
func (s *Service) Settled() rsm.Log { return s.logFrom(Stage_SETTLED) }

func (s *Service) logFrom(stage Stage) rsm.Log { return gatedLog{s.Log, s, stage} }

type gatedLog struct {
	rsm.Log
	service *Service
	from    Stage
}

func (l gatedLog) Lead(job func(context.Context, uint64)) {
	l.Log.Lead(func(ctx context.Context, term uint64) {
		if l.service.await(ctx, func(stage Stage) bool { return stage >= l.from }) {
			job(ctx, term)
		}
	})
}

// AfterCatchingUp runs job if this node, as leader, finds that its cell was behind its twin, or ahead of its site's cleanup.
// Every job runs until it has succeeded once, whatever the others have done.
func (s *Service) AfterCatchingUp(job func(context.Context) error) {
	var done atomic.Bool
	s.Settled().Lead(func(ctx context.Context, _ uint64) {
		for s.wasBehind.Load() && !done.Load() {
			if job(ctx) == nil {
				done.Store(true)
			} else if !pace.Sleep(ctx, backfillPause) {
				return
			}
		}
	})
}
