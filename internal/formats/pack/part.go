package pack

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Part returns, as a shard of another pack, the run of this one's slots that starts at first. They become the given slots,
// in order. It shares this shard's memory.
func (s *Shard) Part(first uint16, id vault.PackID, slots refset.Slots) *Shard {
	part := &Shard{Pack: id, Geometry: s.Geometry, Index: s.Index, Slots: slots}
	before, width := refset.Slots(nil).WithRange(0, int(first)).And(s.Slots).Len(), s.Geometry.entryBytes()
	part.entries = s.entries[before*width:][:slots.Len()*width]
	if len(s.pieces) > 0 {
		part.pieces = s.pieces[s.sumPieces(before):][:part.sumPieces(slots.Len())]
	}
	return part
}

// sumPieces returns the length of the first so many pieces.
func (s *Shard) sumPieces(count int) (sum int) {
	for i := range count {
		_, size := s.entry(i)
		sum += size
	}
	return sum
}

// Bytes returns the shard in its stored form.
func (s *Shard) Bytes() []byte {
	d := s.Geometry.newDraft(nil, s.Pack, s.Index, s.Slots, len(s.pieces))
	copy(d.entries, s.entries)
	copy(d.pieces, s.pieces)
	return d.finish()
}
