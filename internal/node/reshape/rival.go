package reshape

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A cell 0 replaces its twin by itself. If both did so in a cut between the sites, the cells that stay would later merge the two
// maps, and leave a pair of cells that had acknowledged backups. So the first site must show that there is no such cut (R8).

// favoured is the site that need not.
const favoured vault.Site = 1

// mayHaveRival says why the cell 0 that is given up could be replacing this one. Otherwise it is empty.
func (s *Service) mayHaveRival(ctx context.Context, lost []vault.CellID) string {
	m := s.Peers.Map()
	if s.Peers.Self().SiteID() == favoured || !slices.Contains(lost, 0) || len(lost) == len(m.Cells) {
		return ""
	}
	var (
		all      sync.WaitGroup
		asked    bool
		answered atomic.Bool
	)
	for id, cell := range m.Cells {
		if id == 0 || !cell.TakesPacks() {
			continue
		}
		asked = true
		all.Go(func() {
			if s.Rebuild.Leads(ctx, favoured, vault.CellID(id)) {
				answered.Store(true)
			}
		})
	}
	all.Wait()
	if !asked || answered.Load() {
		return ""
	}
	return fmt.Sprintf("none of the other cells at %s answers, so it may only be cut off (if all of it is lost, use site replace)", m.Sites[favoured].Name)
}
