package index

import (
	"encoding/binary"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// partitionBits never changes: every node must find the same owner.
const (
	partitionBits = 14
	partitions    = 1 << partitionBits
)

// partition is the leading bits of a chunk ID, and so a range of keys.
type partition uint16

func partitionOf(id []byte) partition {
	return partition(binary.BigEndian.Uint16(id) >> (16 - partitionBits))
}

// primary returns the site whose answer settles a race.
func (p partition) primary() vault.Site { return vault.Site(p & 1) }

// first returns the least key of the partition, and end the least key after it.
func (p partition) first() []byte {
	return binary.BigEndian.AppendUint16([]byte{entryPrefix}, uint16(p)<<(16-partitionBits))
}

func (p partition) end() []byte {
	if p == partitions-1 {
		return []byte{entryPrefix + 1}
	}
	return (p + 1).first()
}

// layout says who owns each partition under one map. Rendezvous hashing picks a
// cell, the same at both sites, and then one of its nodes at each.
type layout struct {
	siteMap *site.Map
	self    *site.Node
	members [vault.Sites][][]vault.NodeID // by cell
	cells   [partitions]vault.CellID
	owners  [partitions]vault.NodeID // 0 outside this cell
	owned   [partitions]bool
	callers sync.Map // of wire.Caller, by hop
}

func newLayout(m *site.Map, self *site.Node) *layout {
	l := &layout{siteMap: m, self: self}
	for s := range l.members {
		l.members[s] = make([][]vault.NodeID, len(m.Cells))
	}
	for _, n := range m.Nodes {
		if !n.Leaving {
			l.members[n.Site][n.Cell] = append(l.members[n.Site][n.Cell], n.NodeID())
		}
	}
	open := m.OpenCells()
	for p := range partition(partitions) {
		l.cells[p] = highest(uint64(p), open)
		if l.cells[p] == self.CellID() {
			l.owners[p] = l.owner(self.SiteID(), p)
		}
		l.owned[p] = l.owners[p] == self.NodeID()
	}
	return l
}

// owner returns 0 if the partition's cell has no node at the site.
func (l *layout) owner(s vault.Site, p partition) vault.NodeID {
	return highest(partitions+uint64(p), l.members[s][l.cells[p]])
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

// counterparts groups this node's partitions by who owns them at the other site.
func (l *layout) counterparts() map[vault.NodeID][]uint32 {
	shared := map[vault.NodeID][]uint32{}
	for p, owned := range &l.owned {
		if owned {
			owner := l.owner(l.self.SiteID().Other(), partition(p))
			shared[owner] = append(shared[owner], uint32(p))
		}
	}
	return shared
}
