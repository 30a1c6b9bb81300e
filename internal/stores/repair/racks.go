package repair

import (
	"slices"

	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// byRacks reorders a pack's successors, so that each in turn is the first whose rack has room beside the shards that
// stay and the successors before it. Those whose racks have none come last.
func (r *roster) byRacks(p *packdir.Pack, successors []uint32) []uint32 {
	if r.racked == nil {
		return successors
	}
	racks := site.Racks{}
	for _, id := range p.Stripe.Nodes {
		if _, stays := r.keeping[id]; stays {
			racks.Add(r.node(id))
		}
	}
	var fitting, crowding []uint32
	for _, id := range successors {
		if node := r.node(id); racks.HasRoom(node) {
			racks.Add(node)
			fitting = append(fitting, id)
		} else {
			crowding = append(crowding, id)
		}
	}
	return append(fitting, crowding...)
}

func (r *roster) node(id uint32) *site.Node { return site.Among(r.racked, id) }

// spreading returns the shard that should leave a crowded rack, and the node that should take it, or 0 if there is no
// such move. Every node finds the same, so that a pack's shards move one at a time.
func (r *roster) spreading(p *packdir.Pack) (index int, to uint32) {
	if r.racked == nil {
		return 0, 0
	}
	racks := site.RacksOf(r.racked, p.Stripe.Nodes)
	index = slices.IndexFunc(p.Stripe.Nodes, func(id uint32) bool { return racks.Crowds(r.node(id)) })
	if index < 0 || !p.LostSlots().Empty() || slices.ContainsFunc(p.Stripe.Nodes, func(id uint32) bool { return !r.keeping[id] }) {
		return 0, 0
	}
	if successors := r.successors(p); len(successors) > 0 && racks.HasRoom(r.node(successors[0])) {
		return index, successors[0]
	}
	return 0, 0
}

// isCrowded reports whether the loss of one rack would make a pack on some nodes unreadable, although the cell's racks
// allow better.
func isCrowded(members []*site.Node, nodes []uint32) bool {
	return site.RacksOf(members, nodes).Crowded() && len(nodes) <= site.Uncrowded(members)
}

// crowdedPacks counts the packs that are crowded.
func (s *Service) crowdedPacks(counts placements) (packs uint64) {
	members := s.config.Peers.Members()
	if !site.MayCrowd(members) {
		return 0
	}
	for padded, count := range counts {
		nodes := slices.DeleteFunc(padded[:], func(id uint32) bool { return id == 0 })
		if isCrowded(members, nodes) {
			packs += count
		}
	}
	return packs
}
