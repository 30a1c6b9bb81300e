package pack

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Uneven returns the slots whose pieces cannot all be of one chunk, though each passes its
// checksum. The shards come from Parse.
func (s *Shards) Uneven() (uneven refset.Slots) {
	var (
		all     refset.Slots
		cursors [vault.PackShards]Shard
	)
	for index, shard := range s {
		if shard != nil {
			all, cursors[index] = all.Or(shard.Slots), *shard
		}
	}
	names, pieces := make([][]byte, vault.PackShards), make([][]byte, vault.PackShards)
	for slot := range all.All() {
		length, even := advance(&cursors, slot, names, pieces)
		holding := s.Holding(slot)
		if even && holding == vault.PackShards && length > 0 {
			var err error
			even, err = coder().Verify(pieces)
			mustCode(err)
		}
		if !even && holding >= vault.PackDataShards {
			uneven = uneven.With(slot)
		}
	}
	return uneven
}

// Patched returns the shard with the patch's pieces in place of its own, for the slots that both
// have. Both come from Parse.
func (s *Shard) Patched(patch *Shard) []byte { return s.merged(patch, s.Slots) }

// With is Patched, and also adds the slots that only the patch has.
func (s *Shard) With(patch *Shard) []byte {
	return s.merged(patch, slices.Clone(s.Slots).Or(patch.Slots))
}

func (s *Shard) merged(patch *Shard, slots refset.Slots) []byte {
	var entries, pieces []byte
	cursors := []Shard{*s, *patch}
	for slot := range slices.Clone(s.Slots).Or(patch.Slots).All() {
		var e entry
		var piece []byte
		for i := range cursors {
			if c := &cursors[i]; c.Slots.Has(slot) {
				e, c.entries = entryAt(c.entries, 0), c.entries[entryBytes:]
				piece, c.pieces = c.pieces[:e.pieceBytes()], c.pieces[e.pieceBytes():]
			}
		}
		if slots.Has(slot) {
			entries, pieces = append(entries, e...), append(pieces, piece...)
		}
	}
	return (&Shard{Pack: s.Pack, Index: s.Index, Slots: slots, entries: entries, pieces: pieces}).Bytes()
}
