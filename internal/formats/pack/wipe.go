package pack

import (
	"encoding/binary"
	"io"

	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A slot can be wiped where it is stored: its piece becomes zeros, and its entry keeps only the length,
// which the later pieces' places depend on. Select leaves such slots out, so they never travel.

// wipedBit marks a wiped slot, in its chunk's length.
const wipedBit = 1 << 31

// wipedVersion returns the version of a table that has wiped slots.
func (g Geometry) wipedVersion() byte { return g.version() + 1 }

func (e entry) wiped() bool { return binary.BigEndian.Uint32(e)&wipedBit != 0 }

// unwiped returns the slots that have their pieces.
func (s *Shard) unwiped() (slots refset.Slots) {
	if s.raw[0] != s.Geometry.wipedVersion() {
		return s.Slots
	}
	i := 0
	for slot := range s.Slots.All() {
		if !s.Geometry.entryAt(s.entries, i).wiped() {
			slots = slots.With(slot)
		}
		i++
	}
	return slots
}

// Range is some bytes of a stored shard.
type Range struct{ At, Length int }

// Wipe works out how to wipe all but the kept slots of a stored shard: a table to put in place of its
// own, and the ranges to zero. The table is nil if there is nothing to do. left counts the slots that stay.
func Wipe(from *io.SectionReader, keep refset.Slots) (table []byte, zeros []Range, left int, err error) {
	w := windows.Get().(*window)
	defer windows.Put(w)
	w.from, w.at, w.filled = from, 0, 0
	s, at, err := w.table()
	if err != nil {
		return nil, nil, 0, err
	}
	i := 0
	for slot := range s.Slots.All() {
		e, size := s.entry(i)
		switch last := len(zeros) - 1; {
		case e.wiped():
		case keep.Has(slot):
			left++
		default:
			clear(e)
			// Rounded up to whole pieces, so that even the length says less.
			binary.BigEndian.PutUint32(e, wipedBit|uint32(size*s.Geometry.Data()))
			if last >= 0 && zeros[last].At+zeros[last].Length == at {
				zeros[last].Length += size
			} else {
				zeros = append(zeros, Range{at, size})
			}
		}
		i, at = i+1, at+size
	}
	if int64(at) != from.Size() {
		return nil, nil, 0, damaged("its length is not what its table says")
	}
	if zeros == nil {
		return nil, nil, left, nil
	}
	s.raw[0] = s.Geometry.wipedVersion()
	return draft{raw: s.raw}.finish(), zeros, left, nil
}
