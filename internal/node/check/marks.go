package check

import (
	"hash/maphash"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// maxMarks bounds the memory of marks to about 128 MiB, which covers 4 TiB of chunks of the default size.
const maxMarks = 64 << 20

var markSeed = maphash.MakeSeed()

// marks keeps two bytes of the first key that a tree held for each chunk. A chunk is opened with that key
// only, so a wrong key in a later tree shows only by being different.
type marks struct {
	byPack map[vault.PackID][]uint16 // by slot, 0 for none
	count  int
}

// differs reports whether the pointer's chunk has been met with another key.
func (m *marks) differs(p *vault.Pointer) bool {
	mark := 1 + uint16(maphash.Comparable(markSeed, p.Key)%math.MaxUint16)
	slots := m.byPack[p.Ref.Pack]
	if more := int(p.Ref.Slot) + 1 - len(slots); more > 0 {
		if m.count+more > maxMarks {
			return false
		}
		if m.byPack == nil {
			m.byPack = map[vault.PackID][]uint16{}
		}
		slots = append(slots, make([]uint16, more)...)
		m.byPack[p.Ref.Pack], m.count = slots, m.count+more
	}
	if slots[p.Ref.Slot] == 0 {
		slots[p.Ref.Slot] = mark
	}
	return slots[p.Ref.Slot] != mark
}
