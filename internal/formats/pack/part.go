package pack

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Part returns, as a shard of another pack, the run of this one's slots that starts at first. They become the given slots,
// in order. It shares this shard's memory.
func (s *Shard) Part(first uint16, id vault.PackID, slots refset.Slots) *Shard {
	part, before := &Shard{Pack: id, Index: s.Index, Slots: slots}, refset.Slots(nil).WithRange(0, int(first)).And(s.Slots).Len()
	part.entries = s.entries[before*entryBytes:][:slots.Len()*entryBytes]
	if len(s.pieces) > 0 {
		part.pieces = s.pieces[sumPieces(s.entries[:before*entryBytes]):][:sumPieces(part.entries)]
	}
	return part
}

func sumPieces(entries []byte) (sum int) {
	for i := range len(entries) / entryBytes {
		sum += entryAt(entries, i).pieceBytes()
	}
	return sum
}

// Bytes returns the shard in its stored form.
func (s *Shard) Bytes() []byte {
	d := newDraft(nil, s.Pack, s.Index, s.Slots, len(s.pieces))
	copy(d.entries, s.entries)
	copy(d.pieces, s.pieces)
	return d.finish()
}
