package packs

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// An entry node sends the packs of its groups to one cell for a stint, and then moves on to the next cell. One cell
// can store all that one node sends, so as many cells work as there are busy entry nodes, and the others can sleep.
// The cells fill evenly to within a stint for each entry node. See journal/stints.md.

const (
	stintBytes = 64 * FullBytes
	// A cell takes a rush to be over after a pause that grows with the site's cells, up to rushCells of them.
	rushCells = 4
)

// stint is the cell that this node is filling.
type stint struct {
	mu    sync.Mutex
	begun bool
	turn  vault.CellID // whose turn it is
	cell  vault.CellID // that cell, or the one that stands in for it
	bytes int          // sent there in this turn
	short bool         // a turn ends with its first pack
}

// SetShortStints ends each stint with its first pack, so that a benchmark's young store has chunks in every cell.
func (s *Service) SetShortStints(short bool) {
	s.stint.mu.Lock()
	defer s.stint.mu.Unlock()
	s.stint.short = short
}

// cellAmong returns the cell for the next pack. The candidates are in order, and a turn ends early if its cell is not among them.
func (t *stint) cellAmong(candidates []vault.CellID, standIn func(vault.CellID) vault.CellID) vault.CellID {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case !t.begun: // at random, so that neither a node's restarts nor other nodes favour one cell
		t.begun, t.turn = true, candidates[rand.N(len(candidates))]
	case t.short || t.bytes >= stintBytes || !slices.Contains(candidates, t.turn):
		next, _ := slices.BinarySearch(candidates, t.turn+1)
		t.turn, t.bytes = candidates[next%len(candidates)], 0
	}
	t.cell = standIn(t.turn)
	return t.cell
}

// count notes a pack that this node has stored.
func (t *stint) count(cell vault.CellID, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.begun && cell == t.cell {
		t.bytes += bytes
	}
}
