package testnet

import (
	"github.com/lockvault/lockvault/internal/log/kv"
)

// State is where a cell's log keeps what it has applied. The log has one writer at a time.
type State interface {
	Write(index uint64, change func(kv.Writer))
	// Read is for a short look, during which nothing is written.
	Read(look func(kv.Reader))
	Snapshot() (state kv.Reader, release func())
}

type memory struct{ kv.Mem }

func (m *memory) Write(_ uint64, change func(kv.Writer)) { change(&m.Mem) }
func (m *memory) Read(look func(kv.Reader))              { look(&m.Mem) }
func (m *memory) Snapshot() (kv.Reader, func())          { return m.Clone(), func() {} }

// KeepIn has the node's cell keep its state elsewhere than in memory. Call it before anything is logged.
func (n *Node) KeepIn(state State) { n.Log.(*replica).state = state }
