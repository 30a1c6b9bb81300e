package site

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Every cell holds packs, but only the catalog cells take uploads and hold the index. The fewer
// they are, the larger each batch of backups, and the fewer the nodes that it must call.
const (
	// Two catalog cells on the same hosts would only halve each other's batches.
	hostsPerCatalog = 8
	// There are up to mostCatalogs of them, unless the cells are so many that this
	// would be fewer than one in sparsestCatalogs, or one in densestCatalogs is more.
	mostCatalogs                      = 8
	sparsestCatalogs, densestCatalogs = 32, 8
)

// TakesPacks reports whether new packs may go to the cell.
func (c *Cell) TakesPacks() bool { return !c.Joining || c.HoldsPacks }

// OpenCells returns the catalog cells. No other holds a backup.
func (m *Map) OpenCells() (open []vault.CellID) {
	for id, cell := range m.Cells {
		if !cell.Joining {
			open = append(open, vault.CellID(id))
		}
	}
	return open
}

// catalogsNeeded follows the hosts of the smaller site.
func (m *Map) catalogsNeeded() int {
	hosts := [vault.Sites]map[string]bool{{}, {}}
	for _, n := range m.Nodes {
		if !n.Leaving {
			hosts[n.Site][n.Host()] = true
		}
	}
	count, least := min(len(hosts[0]), len(hosts[1])), 1
	if count > hostsPerCatalog { // one cell might leave some hosts without a gateway
		least = 2
	}
	byHosts := min(count/hostsPerCatalog, max(mostCatalogs, len(m.Cells)/densestCatalogs))
	return max(byHosts, least, len(m.Cells)/sparsestCatalogs, int(m.Settings.GetCatalogCells()))
}

// FoundCells gives a new map, which has its nodes and settings already, that many cells.
func (m *Map) FoundCells(count int) {
	m.Cells = make([]*Cell, count)
	for id := range m.Cells {
		m.Cells[id] = &Cell{Joining: true, HoldsPacks: true}
	}
	for range min(m.catalogsNeeded(), count) {
		m.Cells[m.nextCatalog()] = &Cell{}
	}
}

// NeedsAsCatalog reports whether the cluster has outgrown its catalog cells, and this one is next in line.
func (m *Map) NeedsAsCatalog(id vault.CellID) bool {
	return m.Cells[id].Joining && len(m.OpenCells()) < m.catalogsNeeded() && m.nextCatalog() == int(id)
}

// nextCatalog returns the first of the cells that share hosts least with the catalog cells, or -1.
func (m *Map) nextCatalog() (best int) {
	busy, shared := map[string]int{}, make([]int, len(m.Cells))
	for _, n := range m.Nodes {
		if !m.Cells[n.Cell].Joining {
			busy[n.Host()]++
		}
	}
	for _, n := range m.Nodes {
		shared[n.Cell] += busy[n.Host()]
	}
	best = -1
	for id, cell := range m.Cells {
		if cell.Joining && cell.HoldsPacks && (best < 0 || shared[id] < shared[best]) {
			best = id
		}
	}
	return best
}

// OpenCatalog makes a cell a catalog cell, for good.
func (m *Map) OpenCatalog(id vault.CellID) {
	m.Cells[id] = &Cell{Opened: m.lastOpened() + 1}
}

func (m *Map) lastOpened() (last uint32) {
	for _, cell := range m.Cells {
		last = max(last, cell.Opened)
	}
	return last
}

// CellFor returns the cell that a new source starts in. One that has backups stays with them: see CellsFor.
func (m *Map) CellFor(source string) vault.CellID {
	return m.preferred(sourceKey(source), math.MaxUint32)
}

// CellsFor returns each cell that CellFor has ever named for a source, the present one first.
func (m *Map) CellsFor(source string) []vault.CellID {
	key := sourceKey(source)
	cells := []vault.CellID{m.preferred(key, math.MaxUint32)}
	for opened := m.Cells[cells[0]].Opened; opened > 0; {
		before := m.preferred(key, opened-1)
		cells, opened = append(cells, before), min(m.Cells[before].Opened, opened-1)
	}
	return cells
}

// MayHaveHeld returns CellsFor, and then the cells that a source would have had if release 0.3.0 added the
// others one by one. That release moved sources, and left no record of which cells it had added.
// Every first backup asks them all, so a cluster in which those are known to hold none leaves them out.
func (m *Map) MayHaveHeld(source string) []vault.CellID {
	key, cells := sourceKey(source), m.CellsFor(source)
	for last := cells[len(cells)-1]; last > 0 && !m.Settings.GetSourcesUnmoved(); cells = append(cells, last) {
		last = (&Map{Cells: m.Cells[:last]}).preferred(key, 0)
	}
	return cells
}

// PackCellFor returns the one of some cells that takes a source's small packs. It changes only if that cell
// leaves them, or a new one wins it.
func PackCellFor(source string, cells []vault.CellID) vault.CellID {
	key := sourceKey(source)
	return slices.MaxFunc(cells, func(a, b vault.CellID) int {
		return cmp.Compare(Rendezvous(key, uint64(a)), Rendezvous(key, uint64(b)))
	})
}

func sourceKey(source string) uint64 {
	digest := sha256.Sum256([]byte(source))
	return binary.BigEndian.Uint64(digest[:])
}

// preferred picks among the catalog cells that had been opened by then.
func (m *Map) preferred(key uint64, by uint32) (best vault.CellID) {
	var top uint64
	for id, cell := range m.Cells {
		if score := Rendezvous(key, uint64(id)); !cell.Joining && cell.Opened <= by && score >= top {
			best, top = vault.CellID(id), score
		}
	}
	return best
}
