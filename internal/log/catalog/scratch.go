package catalog

import (
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Every node applies every command, so the commands of a small backup make next to no garbage.
// The store copies keys and values, and the log copies events, so all can lie in scratch space.

const scratchBytes = 4 << 10

var machines = sync.Pool{New: func() any { return new(machine) }}

// scratch is memory that is valid until the next command starts.
type scratch struct {
	used  int
	space [scratchBytes]byte
	// filing is the record that add is filing.
	filing Backup
}

func (s *scratch) borrow(size int) []byte {
	if size > scratchBytes-s.used {
		return make([]byte, size)
	}
	s.used += size
	return s.space[s.used-size : s.used : s.used]
}

func (s *scratch) key(t table) key { return t.after(s.borrow(usualKey)[:0]) }

// bytesOf is id[:], without moving id to the heap.
func (s *scratch) bytesOf(id vault.BackupID) []byte { return key(s.borrow(usualKey)[:0]).id(id) }

// keyFor starts a key for a lookup in r.
func keyFor(r rsm.Reader, t table) key {
	if m, ok := r.(*machine); ok {
		return m.key(t)
	}
	return t.key()
}

// answer returns a command's result, if anyone on this node waits for it.
func (m *machine) answer(raw []byte) []byte {
	if m.at.Unheard {
		return nil
	}
	return slices.Clone(raw)
}
