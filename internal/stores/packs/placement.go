package packs

import "github.com/lockvault/lockvault/internal/base/vault"

// Placement is the first choice of cell for a large pack. One that is failing, full or much fuller than another is passed over.
type Placement uint8

// The placements.
const (
	// InTurn takes the site's cells one after another.
	InTurn Placement = iota
	// Here is this node's own cell, for a client that takes the cells in turn itself.
	Here
)

// FreeHere returns the free bytes of this node's cell as of its last pack there, or 0 if it has stored none.
func (s *Service) FreeHere() int64 { return s.freeIn(s.self.CellID()) }

// NoteFree takes another cell's FreeHere.
func (s *Service) NoteFree(cell vault.CellID, free int64) {
	if free > 0 && cell != s.self.CellID() {
		s.cells.Store(cell, free)
	}
}
