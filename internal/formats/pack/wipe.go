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

// extend appends a range to ascending ones, or joins it to the last if no more than gap bytes lie between them.
func extend(ranges []Range, next Range, gap int) []Range {
	last := len(ranges) - 1
	if last < 0 || ranges[last].At+ranges[last].Length+gap < next.At {
		return append(ranges, next)
	}
	ranges[last].Length = next.At + next.Length - ranges[last].At
	return ranges
}

// tableGap is how many unchanged bytes of a table are written again to save a write.
const tableGap = 1 << 10

// Wiping says how to wipe some slots of a stored shard. Only Left is set if there is nothing to do.
type Wiping struct {
	// Table is the new table, which differs from the stored one only in the Changed ranges.
	Table   []byte
	Changed []Range
	// Zeros are the ranges of the pieces that go.
	Zeros []Range
	// Left counts the slots that stay.
	Left int
}

// Wipe works out how to wipe all but the kept slots of a stored shard.
func Wipe(from *io.SectionReader, keep refset.Slots) (Wiping, error) {
	w := windows.Get().(*window)
	defer windows.Put(w)
	w.from, w.at, w.filled = from, 0, 0
	s, at, err := w.table()
	if err != nil {
		return Wiping{}, err
	}
	version, sum := Range{0, 1}, Range{at - sumBytes, sumBytes}
	wiping, entries := Wiping{Changed: []Range{version}}, sum.At-len(s.entries)
	i := 0
	for slot := range s.Slots.All() {
		e, size := s.entry(i)
		switch {
		case e.wiped():
		case keep.Has(slot):
			wiping.Left++
		default:
			clear(e)
			// Rounded up to whole pieces, so that even the length says less.
			binary.BigEndian.PutUint32(e, wipedBit|uint32(size*s.Geometry.Data()))
			wiping.Changed = extend(wiping.Changed, Range{entries + i*len(e), len(e)}, tableGap)
			wiping.Zeros = extend(wiping.Zeros, Range{at, size}, 0)
		}
		i, at = i+1, at+size
	}
	if int64(at) != from.Size() {
		return Wiping{}, damaged("its length is not what its table says")
	}
	if wiping.Zeros == nil {
		return Wiping{Left: wiping.Left}, nil
	}
	s.raw[0] = s.Geometry.wipedVersion()
	wiping.Table, wiping.Changed = draft{raw: s.raw}.finish(), extend(wiping.Changed, sum, tableGap)
	return wiping, nil
}
