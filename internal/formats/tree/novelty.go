package tree

import (
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Novelty counts what a tree has that an earlier backup lacks. Names, times and modes count for nothing.
type Novelty struct {
	// Bytes are those of its files that are in new chunks, and Files are the files that have any.
	Bytes, Files uint64
}

// newBytes returns how many bytes those extents stand for that are neither holes nor in a set.
// A split chunk counts by its fragments, once those are read.
func newBytes(extents []Extent, earlier refset.Set) (bytes uint64) {
	var slots refset.Slots
	for i := range extents {
		x := &extents[i]
		if i == 0 || x.Ref.Pack != extents[i-1].Ref.Pack { // neighbours mostly share a pack
			slots = earlier[x.Ref.Pack]
		}
		if !x.IsHole() && !x.IsSplit() && !slots.Has(x.Ref.Slot) {
			bytes += uint64(x.Length)
		}
	}
	return bytes
}

// NewSince compares a draft, once it is complete, with an earlier backup's refs.
func (d *Draft) NewSince(earlier refset.Set) (n Novelty) {
	for i := range d.entries {
		if bytes := newBytes(d.entries[i].Content.Extents, earlier); bytes > 0 {
			n.Bytes, n.Files = n.Bytes+bytes, n.Files+1
		}
	}
	return n
}
