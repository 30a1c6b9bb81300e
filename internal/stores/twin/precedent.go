package twin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var precedentCall = wire.NewMethod[api.ListRequest, catalog.Precedent]("twin.precedent", vault.RoleNode, wire.NeedsLeader)

// Judge compares a new backup's record with its source's earlier ones: see catalog.Precedent.Judge.
// It calls other cells only for a source's first backup in this one, if the source may have had another cell or the backup is empty.
// The first of a series in this cell looks for that series in the source's other cells.
func (s *Service) Judge(ctx context.Context, b *catalog.Backup, c *Commit) error {
	stream, allowEmpty, series := c.Stream, c.AllowEmpty, b.Series
	if b.Independent { // it is compared with nothing, and only learns its source's age
		allowEmpty, series = true, 0
	}
	m := s.config.Peers.Map()
	state, release := s.config.Log.Snapshot() // the backups of earlier releases are in no index, and may be many
	p := catalog.PrecedentIn(state, b.Source, series)
	b.ShrunkFrom = c.Compared.Shrinkage(state, b)
	firstOfSeries := series != 0 && len(m.CellsFor(b.Source)) > 1 && catalog.LastInSeries(state, b.Source, series) == nil
	release()
	if p == nil {
		suspect := b.Empty(stream) && !allowEmpty
		cells := m.MayHaveHeld(b.Source)
		if suspect {
			cells = m.OpenCells()
		}
		var err error
		// A mark is not worth losing a backup for.
		if p, err = s.precedentElsewhere(ctx, b.Source, 0, cells); err != nil && suspect {
			return vault.Errorf(vault.Unavailable, "source %q is empty, and its earlier backups cannot be looked at: %v", b.Source, err.Error())
		}
	}
	s.noteEarlierDates(b, p)
	if b.Independent {
		return nil
	}
	if firstOfSeries && m.Level() >= vault.GuardLevel {
		own, _ := s.precedentElsewhere(ctx, b.Source, series, m.CellsFor(b.Source))
		p = cmp.Or(own, p)
	}
	return p.Judge(b, stream, allowEmpty)
}

// precedentElsewhere returns the newest that it finds, even with an error. Series 0 stands for any.
func (s *Service) precedentElsewhere(ctx context.Context, source string, series uint32, cells []vault.CellID) (newest *catalog.Precedent, err error) {
	if cells = slices.DeleteFunc(cells, func(cell vault.CellID) bool { return cell == s.cell }); len(cells) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	var (
		asking errgroup.Group
		mu     sync.Mutex // guards newest
	)
	for _, cell := range cells {
		asking.Go(func() error {
			p, err := precedentCall.Call(ctx, s.config.Peers.Cell(s.site, cell), &api.ListRequest{Source: source, Series: series})
			mu.Lock()
			defer mu.Unlock()
			if p.GetOrder() > newest.GetOrder() {
				newest = p
			}
			return err
		})
	}
	err = asking.Wait()
	return newest, err
}

func (s *Service) servePrecedent(ctx context.Context, _ *vault.Identity, request *api.ListRequest) (*catalog.Precedent, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	if catalog.LastInSeries(state, request.Source, request.Series) == nil {
		return new(catalog.Precedent), nil
	}
	return catalog.PrecedentIn(state, request.Source, request.Series), nil
}
