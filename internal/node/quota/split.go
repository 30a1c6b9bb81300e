package quota

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Release 0.3.0 moved sources to added cells, and left no record of which. So a source is also charged for its backups
// in each cell that it may have had. No later release moves a source, so once those cells have none they are not asked
// again: each backup's charge hands that finding on to the next. It does not cover cells that were added after this one,
// where a client may start at any time.

var cellUsageCall = wire.NewMethod[api.UsageRequest, api.Usage]("quota.cellUsage", vault.RoleNode, wire.NeedsLeader)

// usedElsewhere returns the sum of the source's accounts in other cells.
func (s *Service) usedElsewhere(ctx context.Context, source string) (*api.Usage, error) {
	sum := new(api.Usage)
	cells, _ := s.laterAndEarlier(source)
	if !s.foundOnlyHere(source) {
		cells = s.config.Peers.Map().MayHaveHeld(source)
	}
	for _, cell := range cells {
		if cell == s.config.Peers.Self().CellID() {
			continue
		}
		used, err := s.usedIn(ctx, cell, source)
		if err != nil {
			return nil, err
		}
		sum.Backups += used.Backups
		sum.Bytes += used.Bytes
	}
	return sum, nil
}

func (s *Service) foundOnlyHere(source string) (found bool) {
	s.config.Log.View(func(r rsm.Reader) { found = catalog.Newest(r, source).GetCharge().GetOnlyCell() })
	return found
}

// laterAndEarlier returns the cells in which a source would have started after and before it would have in this one.
func (s *Service) laterAndEarlier(source string) (later, earlier []vault.CellID) {
	cells := s.config.Peers.Map().CellsFor(source)
	place := slices.Index(cells, s.config.Peers.Self().CellID())
	if place < 0 || api.IsBucket(source) {
		return nil, nil
	}
	return cells[:place], cells[place+1:]
}

// noneBegunEarlier reports whether it is certain that no earlier cell has a backup of the source that is yet to commit.
// One can still start there until this cell has a backup.
func (s *Service) noneBegunEarlier(ctx context.Context, source string) bool {
	_, earlier := s.laterAndEarlier(source)
	if len(earlier) == 0 || s.foundOnlyHere(source) {
		return true
	}
	var started bool
	s.config.Log.View(func(r rsm.Reader) { started = catalog.Newest(r, source) != nil })
	return started && !slices.ContainsFunc(earlier, func(cell vault.CellID) bool {
		begun, err := s.config.BegunIn(ctx, cell, source)
		return begun || err != nil
	})
}

// usedIn asks a cell at this site, or else its twin. Like size, it fails for good if both stay silent.
func (s *Service) usedIn(ctx context.Context, cell vault.CellID, source string) (used *api.Usage, err error) {
	here, request := s.config.Peers.Self().SiteID(), &api.UsageRequest{Source: source}
	err = pace.Retry(ctx, site.ElectionPatience, func() (err error) {
		used, err = cellUsageCall.Call(ctx, s.config.Peers.Cell(here, cell), request)
		if vault.Transient(err) {
			used, err = cellUsageCall.Call(ctx, s.config.Peers.Cell(here.Other(), cell), request)
		}
		return err
	})
	if vault.Transient(err) && ctx.Err() == nil {
		return nil, refuse("source %q has a quota and may have earlier backups in cell %d, which cannot be asked now: %v",
			source, cell, err.Error())
	}
	return used, err
}

// serveCellUsage measures the source's backups in this cell alone. Its parked ones count as one.
func (s *Service) serveCellUsage(ctx context.Context, _ *vault.Identity, request *api.UsageRequest) (*api.Usage, error) {
	if err := catalog.CheckName("source", request.Source); err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	var parked uint64 // first, so that one which is committed meanwhile is not missed
	s.config.Log.View(func(r rsm.Reader) { parked = catalog.ParkedBytes(r, request.Source) })
	used, err := s.refine(ctx, request.Source, func(*catalog.Account) bool { return false })
	return &api.Usage{Backups: used.Backups + min(parked, 1), Bytes: used.AtMost + parked}, err
}
