package reshape

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// bar has the cell's log give some leaving nodes no more shards, and returns those of them that then hold none.
// It also frees any node that is barred and no longer leaving, as when the map has gone back with old disks.
func (s *Service) bar(ctx context.Context, ids []uint32) (empty []uint32, _ error) {
	before := s.barred()
	stays := func(id uint32) bool {
		return slices.ContainsFunc(s.Peers.Members(), func(n *site.Node) bool { return n.Id == id && !n.Leaving })
	}
	wanted := slices.DeleteFunc(slices.Concat(before.Nodes, ids), stays)
	slices.Sort(wanted)
	wanted = slices.Compact(wanted)
	if !slices.Equal(wanted, before.Nodes) {
		command := &packdir.Command{Bar: &packdir.Barred{Revision: before.Revision + 1, Nodes: wanted}}
		if _, err := command.Propose(ctx, s.Log); err != nil {
			return nil, err
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	barred := s.barred().Nodes // read before the count, which thus has every shard that they will ever get
	return slices.DeleteFunc(s.drained(), func(id uint32) bool { return !slices.Contains(ids, id) || !slices.Contains(barred, id) }), nil
}

func (s *Service) barred() (barred *packdir.Barred) {
	s.Log.View(func(r rsm.Reader) { barred = packdir.BarredNodes(r) })
	return barred
}
