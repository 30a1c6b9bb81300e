package check

import (
	"hash/maphash"
	"maps"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// maxMarks bounds the memory of marks to about 128 MiB. One pass over the trees then covers 4 TiB of chunks of the default size.
const maxMarks = 64 << 20

var markSeed = maphash.MakeSeed()

// marks keeps two bytes of the first key that a tree held for each chunk. A chunk is opened with that key
// only, so a wrong key in a later tree shows only by being different. Packs that do not fit are put off to another pass.
type marks struct {
	limit  int
	byPack map[vault.PackID][]uint16 // by slot, 0 for none
	count  int
	// skipped has the packs that this pass leaves out: true if an earlier one has covered the pack, false if a later one must.
	skipped map[vault.PackID]bool
}

func newMarks(limit int) marks {
	return marks{limit: limit, byPack: map[vault.PackID][]uint16{}, skipped: map[vault.PackID]bool{}}
}

// differs reports whether this pass has met the pointer's chunk with another key.
func (m *marks) differs(p *vault.Pointer) bool {
	if _, skipped := m.skipped[p.Ref.Pack]; skipped {
		return false
	}
	mark := 1 + uint16(maphash.Comparable(markSeed, p.Key)%math.MaxUint16)
	slots := m.byPack[p.Ref.Pack]
	if more := int(p.Ref.Slot) + 1 - len(slots); more > 0 {
		if alone := m.count == len(slots); m.count+more > m.limit && !alone {
			delete(m.byPack, p.Ref.Pack)
			m.skipped[p.Ref.Pack], m.count = false, m.count-len(slots)
			return false
		}
		slots = append(slots, make([]uint16, more)...)
		m.byPack[p.Ref.Pack], m.count = slots, m.count+more
	}
	if slots[p.Ref.Slot] == 0 {
		slots[p.Ref.Slot] = mark
	}
	return slots[p.Ref.Slot] != mark
}

// nextPass ends a pass, and reports whether it has put off any pack.
func (m *marks) nextPass() (needed bool) {
	before := len(m.skipped)
	maps.DeleteFunc(m.skipped, func(_ vault.PackID, covered bool) bool { return !covered })
	needed = len(m.skipped) < before
	for pack := range m.byPack {
		m.skipped[pack] = true
	}
	m.byPack, m.count = map[vault.PackID][]uint16{}, 0
	return needed
}
