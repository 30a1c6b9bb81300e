package rsm

import (
	"bytes"
	"iter"

	"github.com/tidwall/btree"
)

// Mem is a Writer in memory, for tests. The zero value is empty.
type Mem struct{ tree btree.Map[string, []byte] }

// Get implements Reader.
func (m *Mem) Get(key []byte) []byte {
	value, _ := m.tree.Get(string(key))
	return value
}

// Scan implements Reader.
func (m *Mem) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		m.tree.Ascend(string(from), func(key string, value []byte) bool {
			return (to == nil || key < string(to)) && yield([]byte(key), value)
		})
	}
}

// Set implements Writer.
func (m *Mem) Set(key, value []byte) { m.tree.Set(string(key), bytes.Clone(value)) }

// Delete implements Writer.
func (m *Mem) Delete(key []byte) { m.tree.Delete(string(key)) }

// Clone returns an independent copy in constant time.
func (m *Mem) Clone() *Mem { return &Mem{tree: *m.tree.Copy()} }
