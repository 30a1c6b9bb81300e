package reshape

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// dismissUnstarted, on the first cell's leader, drops the leaving nodes of new cells that have no leader to do that.
// A cell's first start needs all its nodes, so one that never ran could otherwise never be replaced.
func (s *Service) dismissUnstarted(ctx context.Context, _ uint64) {
	if self := s.Peers.Self(); self.Site != 0 || self.Cell != 0 {
		return
	}
	holdsNothing := func(m *site.Map, n *site.Node) bool { return n.Leaving && !m.Cells[n.Cell].TakesPacks() }
	for pace.Tick(ctx, lookEvery) {
		var ids []uint32
		known := s.Peers.Map()
		for _, n := range known.Nodes {
			if holdsNothing(known, n) && !s.Rebuild.Leads(ctx, n.SiteID(), n.CellID()) {
				ids = append(ids, n.Id)
			}
		}
		if len(ids) == 0 {
			continue
		}
		if _, err := s.Settings.Update(ctx, nil, func(m *site.Map) error {
			drop(m, func(n *site.Node) bool { return slices.Contains(ids, n.Id) && holdsNothing(m, n) })
			return nil
		}); err != nil {
			s.Logger.Debug("the leaving nodes of a new cell are still in the map", "error", err)
		}
	}
}
