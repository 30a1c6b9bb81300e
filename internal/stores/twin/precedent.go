package twin

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var precedentCall = wire.NewMethod[api.ListRequest, catalog.Precedent]("twin.precedent", vault.RoleNode, wire.NeedsLeader)

// Judge compares a new backup's record with its source's earlier ones: see catalog.Precedent.Judge.
// It calls other cells only for a source's first backup in this one, if the source may have had another cell or the backup is empty.
// The first of a line in this cell looks for that line in the source's other cells.
func (s *Service) Judge(ctx context.Context, b *catalog.Backup, c *Commit) error {
	stream, allowEmpty, scope := c.Stream, c.AllowEmpty, b.Kin()
	if b.Independent { // it is compared with nothing, and only learns its source's age
		allowEmpty, scope = true, catalog.OfSource(b.Source)
	}
	m := s.config.Peers.Map()
	state, release := s.config.Log.Snapshot() // the backups of earlier releases are in no index, and may be many
	p := catalog.PrecedentIn(state, scope)
	b.ShrunkFrom = c.Compared.Shrinkage(state, b)
	firstOfLine := b.HasLine() && len(m.CellsFor(b.Source)) > 1 && catalog.LastIn(state, scope) == nil
	release()
	fromElsewhere := p == nil
	if p == nil {
		suspect := b.Empty(stream) && !allowEmpty
		cells := m.MayHaveHeld(b.Source)
		if suspect {
			cells = m.OpenCells()
		}
		var err error
		// A mark is not worth losing a backup for.
		if p, err = s.precedentElsewhere(ctx, &api.ListRequest{Source: b.Source}, cells); err != nil && suspect {
			return vault.Errorf(vault.Unavailable, "source %q is empty, and its earlier backups cannot be looked at: %v", b.Source, err.Error())
		}
	}
	s.noteEarlierDates(b, p)
	if b.Independent {
		return nil
	}
	if firstOfLine {
		switch own, err := s.precedentElsewhere(ctx, requestForLine(b, m.Level()), m.CellsFor(b.Source)); {
		case own != nil:
			p = own
			b.Continue(own.Place)
		case err == nil && fromElsewhere && p != nil:
			p.Baseline = nil // it is another line's
		}
	}
	return p.Judge(b, stream, allowEmpty)
}

// requestForLine asks for the precedent of a backup's line. Below level 4 it can name only the series.
func requestForLine(b *catalog.Backup, level vault.Level) *api.ListRequest {
	if level < vault.LineLevel {
		return &api.ListRequest{Source: b.Source, Series: b.Series}
	}
	return &api.ListRequest{Source: b.Source, Line: &api.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.Filters}}
}

// precedentElsewhere returns the newest that it finds, even with an error.
func (s *Service) precedentElsewhere(ctx context.Context, request *api.ListRequest, cells []vault.CellID) (newest *catalog.Precedent, err error) {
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
			p, err := precedentCall.Call(ctx, s.config.Peers.Cell(s.site, cell), request)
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
	scope, line := catalog.OfSeries(request.Source, request.Series), request.Line
	if line != nil {
		scope = catalog.OfLine(request.Source, policy.Line{Series: line.Series, SeriesRest: line.SeriesRest, Filters: line.Filters})
	}
	last := catalog.LastIn(state, scope)
	if last == nil {
		return new(catalog.Precedent), nil
	}
	p := catalog.PrecedentIn(state, scope)
	if line != nil {
		p.Place = last.NextPlace(state)
	}
	return p, nil
}
