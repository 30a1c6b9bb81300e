package reshape

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A cell 0 replaces its twin by itself. If both did so in a cut, the cells that stay would later merge the two maps, and retire
// a pair of cells that had acknowledged backups. So each must reach most of the same cells, which answer no node that they know
// to be replaced (R8). In a cut between the sites, only the arbiter's site can.

// arbiter is the site whose other cells break the tie.
const arbiter vault.Site = 1

// mayHaveRival says why the cell 0 that is given up could be replacing this one. Otherwise it is empty.
func (s *Service) mayHaveRival(ctx context.Context, lost []vault.CellID) string {
	m := s.Peers.Map()
	if !slices.Contains(lost, 0) || len(lost) == len(m.Cells) {
		return ""
	}
	var (
		all      sync.WaitGroup
		asked    int64
		answered atomic.Int64
	)
	for id, cell := range m.Cells {
		if id == 0 || !cell.TakesPacks() {
			continue
		}
		asked++
		all.Go(func() {
			if s.Rebuild.Leads(ctx, arbiter, vault.CellID(id)) {
				answered.Add(1)
			}
		})
	}
	all.Wait()
	if asked == 0 || 2*answered.Load() > asked {
		return ""
	}
	return fmt.Sprintf("too few of the other cells at %s answer, so the old cell 0 may only be cut off (for a whole site, use site replace)", m.Sites[arbiter].Name)
}
