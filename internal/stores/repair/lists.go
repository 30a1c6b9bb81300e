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
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// lossRepeat is how often a leader announces its losses though they have not changed: a cell may be
// new, may have lost the end of its log, or may have heard last from a deposed leader.
const lossRepeat = time.Minute

var listMethod = wire.NewMethod[packdir.Listing, Empty]("repair.list", vault.RoleNode, wire.NeedsLeader)

// keepLossesKnown is the leader's job. It finds out which of this cell's missing slots are lost, and tells
// the cells of the site, this one included, so that no backup inherits them (R3).
func (s *Service) keepLossesKnown(ctx context.Context, _ uint64) {
	toAll := false // until all have heard that the losses are over
	for ctx.Err() == nil && s.life.Err() == nil {
		asked := time.Now()
		unheard := s.judgeMissing(ctx)
		start := time.Now()
		state, release := s.config.Log.Snapshot()
		losses := packdir.OwnLosses(state, s.self.CellID())
		release()
		scan, wait := time.Since(start), max(lossRepeat, restFactor*start.Sub(asked))
		anyLost := len(losses[0].Refs) > 0
		toAll = toAll || anyLost
		// A cell that does not answer is a problem that others report.
		if s.announceLosses(ctx, losses, toAll) != nil || unheard != nil {
			wait = auditTick
		} else {
			toAll = anyLost
		}
		pace.Sleep(ctx, restFactor*scan)
		s.lossChanged.WaitFor(ctx, wait)
	}
}

// announceLosses tells the catalog cells, which are the ones that read the list. While there are losses the others are told
// too, since any may come to hold a catalog. If they always were, each cell would call every other each minute.
func (s *Service) announceLosses(ctx context.Context, losses []*packdir.Listing, toAll bool) error {
	return s.announce(ctx, func(_ vault.CellID, cell *site.Cell) []*packdir.Listing {
		if cell.Joining && !toAll {
			return nil
		}
		return losses
	})
}

// AnnounceDuplicates tells the cells of the site which slots are second copies that backups still use, so that the next ones
// do not inherit them. It follows a cleanup cycle. A cell without a catalog needs only its own, for its packs' tables.
func (s *Service) AnnounceDuplicates(ctx context.Context) error {
	duplicates := s.config.Index.Duplicates(ctx)
	all, byCell := packdir.List_DUPLICATE.Listings(duplicates, 0, math.MaxUint16), duplicates.ByCell()
	return s.announce(ctx, func(id vault.CellID, cell *site.Cell) []*packdir.Listing {
		if cell.Joining {
			return packdir.List_DUPLICATE.Listings(byCell[id], 0, math.MaxUint16)
		}
		return all
	})
}

func (s *Service) announce(ctx context.Context, partsFor func(vault.CellID, *site.Cell) []*packdir.Listing) error {
	var all errgroup.Group
	for cell, state := range s.config.Peers.Map().Cells {
		all.Go(func() error {
			for _, part := range partsFor(vault.CellID(cell), state) {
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
