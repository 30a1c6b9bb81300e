package reshape

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// checkWidePacks refuses to leave a cell with too few nodes for the wide packs that it holds. It takes the cells' sizes
// before the change, and the map after it. A cell that replaces a lost one may be smaller, since it recodes as it copies.
func (s *Service) checkWidePacks(ctx context.Context, before [][vault.Sites]int, m *site.Map, request *api.ReshapeRequest) error {
	if request.Lost {
		return nil
	}
	after, needed := cellSizes(m), pack.Wide.CellNodes()
	for cell := range before {
		for at, count := range after[cell] {
			if before[cell][at] < needed || count >= needed {
				continue
			}
			wide, err := s.countWidePacks(ctx, vault.Site(at), vault.CellID(cell))
			if err != nil {
				return err
			}
			if wide > 0 {
				return invalid("cell %d at %s would have %d nodes, and its %s packs need %d to keep every shard safe "+
					"while two are down: add a node first, or use node replace", cell, m.Sites[at].Name, count, pack.Wide, needed)
			}
		}
	}
	return nil
}

func (s *Service) countWidePacks(ctx context.Context, at vault.Site, cell vault.CellID) (uint64, error) {
	status, err := s.Status(ctx, at, cell)
	if err != nil {
		return 0, err
	}
	for _, node := range status.Nodes {
		if report := node.Report.GetCell(); report != nil {
			return report.WidePacks, nil
		}
	}
	return 0, vault.Errorf(vault.Unavailable, "cell %d has no leader to say how many nodes its packs need", cell)
}
