package repair

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// lossRepeat is how often a leader announces its losses though they have not changed: a cell may be
// new, may have lost the end of its log, or may have heard last from a deposed leader.
const lossRepeat = time.Minute

var listMethod = wire.NewMethod[packdir.Listing, Empty]("repair.list", vault.RoleNode, wire.NeedsLeader)

// keepLossesKnown is the leader's job. It finds out which of this cell's missing slots are lost, and tells
// every cell of the site, this one included, so that no backup inherits them (R3).
func (s *Service) keepLossesKnown(ctx context.Context, _ uint64) {
	for ctx.Err() == nil && s.life.Err() == nil {
		asked := time.Now()
		unheard := s.judgeMissing(ctx)
		start := time.Now()
		state, release := s.config.Log.Snapshot()
		losses := packdir.OwnLosses(state, s.self.CellID())
		release()
		scan, wait := time.Since(start), max(lossRepeat, restFactor*start.Sub(asked))
		// A cell that does not answer is a problem that others report.
		if s.announce(ctx, losses) != nil || unheard != nil {
			wait = auditTick
		}
		pace.Sleep(ctx, restFactor*scan)
		s.lossChanged.WaitFor(ctx, wait)
	}
}

// AnnounceDuplicates tells every cell of the site which slots are second copies that backups still use, so that the next ones
// do not inherit them. It follows a cleanup cycle.
func (s *Service) AnnounceDuplicates(ctx context.Context) error {
	return s.announce(ctx, packdir.List_DUPLICATE.Listings(s.config.Index.Duplicates(ctx), 0, math.MaxUint16))
}

func (s *Service) announce(ctx context.Context, parts []*packdir.Listing) error {
	var all errgroup.Group
	for cell := range s.config.Peers.Map().Cells {
		all.Go(func() error {
			for _, part := range parts {
				ctx, cancel := context.WithTimeout(ctx, trimRetry)
				_, err := listMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), vault.CellID(cell)), part)
				if cancel(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (s *Service) serveList(ctx context.Context, _ *vault.Identity, part *packdir.Listing) (*Empty, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	listed := false
	if s.config.Log.View(func(r rsm.Reader) { listed = part.Applied(r) }); listed {
		return &Empty{}, nil
	}
	_, err := (&packdir.Command{Listing: part}).Propose(ctx, s.config.Log)
	return &Empty{}, err
}
