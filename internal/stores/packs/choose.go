package packs

import (
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// muchEmptier reports whether one cell's free space exceeds another's by over an eighth.
func muchEmptier(free, other int64) bool { return free-free/8 > other }

// freeIn returns a cell's free bytes as of the last pack that this node sent there, or 0 if it has sent none.
func (s *Service) freeIn(cell vault.CellID) int64 {
	found, _ := s.cells.Load(cell)
	free, _ := found.(int64)
	return free
}

// takesPacks reports whether nothing is known against a cell.
func (s *Service) takesPacks(cell vault.CellID) bool {
	health := s.config.Peers.Health()
	return s.config.Peers.Map().Cells[cell].TakesPacks() && !health.Has(cell, site.Failed) && !health.Has(cell, site.Full) && !s.isDown(cell)
}

// chooseCell takes the cells in turn for large packs, or a random one if that is much emptier, or else this node's
// own. News of free space is old, so a small difference would send all packs one way for long.
func (s *Service) chooseCell(where Placement) vault.CellID {
	best, most, cells := s.self.CellID(), int64(-1), s.config.Peers.Map().Cells
	// Each node starts elsewhere.
	turn := (site.Rendezvous(0, uint64(s.self.Id))>>1 + s.packsPlaced.Add(1)) % uint64(len(cells))
	if where == Here {
		turn = uint64(best)
	}
	for _, cell := range []vault.CellID{vault.CellID(turn), vault.CellID(rand.N(len(cells)))}[:min(2, len(cells)-1)] {
		switch free := s.freeIn(cell); {
		case !s.takesPacks(cell):
		case free == 0:
			if most < 0 {
				return cell
			}
		case muchEmptier(free, most):
			best, most = cell, free
		}
	}
	if most < 0 && s.config.Peers.Health().Has(best, site.Full) {
		best = s.cellWithRoom(best)
	}
	return best
}

// cellForPack is chooseCell, but in a rush it wakes no further cell for a pack that is under half full.
func (s *Service) cellForPack(where Placement, bytes int) vault.CellID {
	if where == InTurn && bytes < FullBytes/2 && s.clients.Busy() {
		return s.BatchCell()
	}
	return s.chooseCell(where)
}

// cellWithRoom returns any cell that has not lately been found full, or else the one given. Those that have failed otherwise come last.
func (s *Service) cellWithRoom(full vault.CellID) (best vault.CellID) {
	best = full
	cells, health := s.config.Peers.Map().Cells, s.config.Peers.Health()
	for _, i := range rand.Perm(len(cells)) {
		if cell := vault.CellID(i); cells[cell].TakesPacks() && !health.Has(cell, site.Full) && !s.isDown(cell) {
			if best = cell; !health.Has(cell, site.Failed) {
				break
			}
		}
	}
	return best
}

// isDown goes by this site alone while the twin is down, since only lone packs are then written.
func (s *Service) isDown(cell vault.CellID) bool {
	here := s.self.SiteID()
	return wire.Down(s.config.Peers.Cell(here, cell)) || wire.Down(s.config.Peers.Cell(here.Other(), cell)) && !s.TwinIsDown()
}

// BatchCell picks the cell for a pack of small backups. Each later commit of a source must ask every cell that holds
// one of its chunks (R19), so each source has a usual cell, which takes what it saves alone. Several sources have no
// cell in common, and their pack goes to the cell whose stint it is. So does any pack in a rush, since the backups
// that follow may share its chunks. Otherwise one of unknown sources goes to the cells in turn.
func (s *Service) BatchCell(sources ...string) vault.CellID {
	candidates := s.roomyCells()
	switch {
	case len(candidates) > 0 && (len(sources) > 1 || s.clients.Busy()):
		return s.stint.cellAmong(candidates, s.ownForCatalogs)
	case len(candidates) > 0 && len(sources) == 1:
		return s.ownForCatalogs(site.PackCellFor(sources[0], candidates))
	}
	return s.ownForCatalogs(s.chooseCell(InTurn))
}

// ownForCatalogs lets this node's cell stand in for every catalog cell, so that no source depends on two of those.
func (s *Service) ownForCatalogs(cell vault.CellID) vault.CellID {
	own := s.self.CellID()
	if s.config.Peers.Map().Cells[cell].Joining || s.config.Peers.Health().Has(own, site.Full) {
		return cell
	}
	return own
}

// roomyCells returns the cells that take packs, and are not known to be much fuller than their mean.
func (s *Service) roomyCells() (cells []vault.CellID) {
	var mean, known int64
	for cell := range vault.CellID(len(s.config.Peers.Map().Cells)) {
		if !s.takesPacks(cell) {
			continue
		}
		cells = append(cells, cell)
		if free := s.freeIn(cell); free != 0 {
			known++
			mean += (free - mean) / known
		}
	}
	return slices.DeleteFunc(cells, func(cell vault.CellID) bool {
		free := s.freeIn(cell)
		return free != 0 && muchEmptier(mean, free)
	})
}
