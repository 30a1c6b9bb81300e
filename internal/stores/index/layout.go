package index

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// partitionBits never changes: every node must find the same owner.
const (
	partitionBits = 14
	partitions    = 1 << partitionBits
)

const hubCandidates = 3

// partition is the leading bits of a chunk ID, and so a range of keys.
type partition uint16

func partitionOf(id []byte) partition {
	return partition(binary.BigEndian.Uint16(id) >> (16 - partitionBits))
}

func partitionAt(place uint64) partition { return partition(place / (round / partitions)) }

// first returns the least key of the partition, and end the least key after it.
func (p partition) first() []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(p)<<(16-partitionBits))
}

func (p partition) end() []byte {
	if p == partitions-1 {
		return nil
	}
	return (p + 1).first()
}

// layout says who owns each partition under one map. Rendezvous hashing picks a
// cell, the same at both sites, and then one of its nodes at each.
type layout struct {
	siteMap *site.Map
	self    *site.Node
	owners  [vault.Sites]*owners
	owned   [partitions]bool
	// hubs has, for each site.CellsPerHub cells, the nodes that act as their hub at each site, first choice first.
	hubs  [][vault.Sites][]vault.NodeID
	hubOf [partitions]uint16 // in hubs
}

// owners is one site's. A cell without nodes there has node 0 as its owner, which nothing reaches.
type owners struct {
	nodes  []vault.NodeID
	places [partitions]uint16 // in nodes
}

// newLayout gives each of the standby's partitions to the runner-up at each site.
func newLayout(m *site.Map, self *site.Node, standby bool) *layout {
	l := &layout{siteMap: m, self: self, owners: [vault.Sites]*owners{{}, {}}}
	var members [vault.Sites][][]vault.NodeID // by cell
	for s := range members {
		members[s] = make([][]vault.NodeID, len(m.Cells))
	}
	for _, n := range m.Nodes {
		if !n.Leaving {
			members[n.Site][n.Cell] = append(members[n.Site][n.Cell], n.NodeID())
		}
	}
	cells := m.OpenCells()
	hubOfCell := make([]uint16, len(m.Cells))
	for served := range slices.Chunk(cells, site.CellsPerHub) {
		for _, cell := range served {
			hubOfCell[cell] = uint16(len(l.hubs))
		}
		l.hubs = append(l.hubs, [vault.Sites][]vault.NodeID{chooseHubs(m, 0, served), chooseHubs(m, 1, served)})
	}
	places := [vault.Sites]map[vault.NodeID]uint16{{}, {}}
	for p := range partition(partitions) {
		cell := highest(uint64(p), cells)
		l.hubOf[p] = hubOfCell[cell]
		for s, o := range l.owners {
			node := highest(partitions+uint64(p), members[s][cell])
			if first := node; standby {
				node = highest(partitions+uint64(p), slices.DeleteFunc(slices.Clone(members[s][cell]), func(n vault.NodeID) bool { return n == first }))
			}
			place, known := places[s][node]
			if !known {
				place, o.nodes = uint16(len(o.nodes)), append(o.nodes, node)
				places[s][node] = place
			}
			o.places[p] = place
		}
		l.owned[p] = l.owner(self.SiteID(), p) == self.NodeID()
	}
	return l
}

// chooseHubs takes its candidates from the cells in turn. A cell's first nodes lead it and take its small backups, and
// its last may collect rounds, so the choice goes backwards from the last but one.
func chooseHubs(m *site.Map, at vault.Site, cells []vault.CellID) (nodes []vault.NodeID) {
	isOut := func(n *site.Node) bool { return n.Leaving || slices.Contains(nodes, n.NodeID()) }
	for turn := range hubCandidates {
		if rest := slices.DeleteFunc(slices.Clone(m.Members(at, cells[turn%len(cells)])), isOut); len(rest) > 0 {
			nodes = append(nodes, rest[max(len(rest)-2, 0)].NodeID())
		}
	}
	return nodes
}

// sameOwners reports whether two maps agree in all that newLayout reads.
func sameOwners(a, b *site.Map) bool {
	return slices.Equal(a.OpenCells(), b.OpenCells()) && slices.EqualFunc(a.Nodes, b.Nodes, func(a, b *site.Node) bool {
		return a.Id == b.Id && a.Site == b.Site && a.Cell == b.Cell && a.Leaving == b.Leaving
	})
}

// owner returns 0 if the partition's cell has no node at the site.
func (l *layout) owner(s vault.Site, p partition) vault.NodeID {
	return l.owners[s].nodes[l.owners[s].places[p]]
}

func highest[T vault.CellID | vault.NodeID](key uint64, candidates []T) (best T) {
	var top uint64
	key = site.Rendezvous(0, key)
	for _, candidate := range candidates {
		if score := site.Rendezvous(key, uint64(candidate)); score >= top {
			best, top = candidate, score
		}
	}
	return best
}

// gains reports whether l owns a partition that old does not.
func (l *layout) gains(old *layout) bool {
	for p, owned := range &l.owned {
		if owned && !old.owned[p] {
			return true
		}
	}
	return false
}

// sharedWith groups this node's partitions by who owns them at a site, under its own layout or the other index's.
func (l *layout) sharedWith(other *layout, at vault.Site) map[vault.NodeID][]uint32 {
	shared := map[vault.NodeID][]uint32{}
	for p, owned := range &l.owned {
		if owned {
			owner := other.owner(at, partition(p))
			shared[owner] = append(shared[owner], uint32(p))
		}
	}
	return shared
}
