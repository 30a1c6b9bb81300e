package testnet

import (
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// State is where a cell's log keeps what it has applied. The log has one writer at a time.
type State interface {
	Write(index uint64, change func(rsm.Writer))
	// Read is for a short look, during which nothing is written.
	Read(look func(rsm.Reader))
	Snapshot() (state rsm.Reader, release func())
}

type memory struct{ rsm.Mem }

func (m *memory) Write(_ uint64, change func(rsm.Writer)) { change(&m.Mem) }
func (m *memory) Read(look func(rsm.Reader))              { look(&m.Mem) }
func (m *memory) Snapshot() (rsm.Reader, func())          { return m.Clone(), func() {} }

// KeepIn has the node's cell keep its state elsewhere than in memory. Call it before anything is logged.
func (n *Node) KeepIn(state State) { n.Log.(*replica).state = state }
