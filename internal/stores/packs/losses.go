package packs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// lossRepeat is how often a leader announces its losses though they have not changed: a cell may be
// new, may have lost the end of its log, or may have heard last from a deposed leader.
const lossRepeat = time.Minute

var lossesMethod = wire.NewMethod[packdir.Losses, Notice]("packs.losses", vault.RoleNode)

// keepLossesKnown is the leader's job. It tells every cell of the site, this one included, which of
// this cell's slots are lost, so that no backup inherits them (R3).
func (s *Service) keepLossesKnown(ctx context.Context, _ uint64) {
	for ctx.Err() == nil && s.life.Err() == nil {
		start := time.Now()
		state, release := s.config.Log.Snapshot()
		losses := packdir.OwnLosses(state, s.self.CellID())
		release()
		scan, wait := time.Since(start), lossRepeat
		// A cell that does not answer is a problem that others report.
		if s.announce(ctx, losses) != nil {
			wait = auditTick
		}
		retry.Sleep(ctx, restFactor*scan)
		s.lossChanged.WaitFor(ctx, wait)
	}
}

func (s *Service) announce(ctx context.Context, losses []*packdir.Losses) error {
	ctx, cancel := context.WithTimeout(ctx, trimRetry)
	defer cancel()
	var all errgroup.Group
	for cell := range s.config.Peers.Map().Cells {
		all.Go(func() error {
			for _, part := range losses {
				if _, err := lossesMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), vault.CellID(cell)), part); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (s *Service) serveLosses(ctx context.Context, _ *vault.Identity, losses *packdir.Losses) (*Notice, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	listed := false
	if s.config.Log.View(func(r kv.Reader) { listed = losses.Listed(r) }); listed {
		return &Notice{}, nil
	}
	_, err := (&packdir.Command{Losses: losses}).Propose(ctx, s.config.Log)
	return &Notice{}, err
}
