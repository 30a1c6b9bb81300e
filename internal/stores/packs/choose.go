package packs

import (
	"math/rand/v2"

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

// BatchCell picks the cell for a pack of small backups. Each of their later commits must ask every cell that holds one
// of their chunks (R19), so two cells stand in for all: this node's own for the catalog cells, and a partner for the others.
func (s *Service) BatchCell() vault.CellID {
	own, turn := s.self.CellID(), s.chooseCell(InTurn)
	switch {
	case s.config.Peers.Map().Cells[turn].Joining:
		return s.partnerOr(turn)
	case s.config.Peers.Health().Has(own, site.Full):
		return turn
	}
	return own
}

// partnerOr returns the first cell without a catalog, in an order that this cell and its twin share, that has not
// become much fuller than this one. So they fill one after another, and all nodes agree without a word.
func (s *Service) partnerOr(other vault.CellID) vault.CellID {
	own, cells := s.self.CellID(), s.config.Peers.Map().Cells
	best, highest := other, uint64(0)
	for i := range cells {
		cell := vault.CellID(i)
		rank, free := site.Rendezvous(uint64(own), uint64(cell)), s.freeIn(cell)
		crowded := free != 0 && muchEmptier(s.freeIn(own), free)
		if rank > highest && cells[cell].Joining && !crowded && s.takesPacks(cell) {
			best, highest = cell, rank
		}
	}
	return best
}
