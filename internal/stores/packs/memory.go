package packs

import (
	"sync"

	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ReadMemory holds the chunks of one read, from whichever cells, so that their memory can be used again.
// A nil one leaves them to the collector.
type ReadMemory struct {
	buffer pack.Buffer // for this cell's

	mu    sync.Mutex
	loans []wire.Loan // the replies of other cells
}

// Release ends the life of the chunks. It may be called again.
func (m *ReadMemory) Release() {
	m.buffer.Release()
	for _, loan := range m.loans {
		loan.Return()
	}
	m.loans = nil
}

func (m *ReadMemory) local() *pack.Buffer {
	if m == nil {
		return nil
	}
	return &m.buffer
}

func (m *ReadMemory) keep(loan wire.Loan) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loans = append(m.loans, loan)
}

// bufferedReply is a ReadReply with its chunks in a buffer.
type bufferedReply struct {
	ReadReply
	buffer pack.Buffer
}

// Spent implements wire.Spender.
func (r *bufferedReply) Spent() { r.buffer.Release() }
