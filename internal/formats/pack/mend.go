package pack

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Uneven returns the slots whose pieces cannot all be of one chunk, though each passes its
// checksum. The shards come from Parse.
func (s *Shards) Uneven() (uneven refset.Slots) {
	g := s.geometry()
	if g == 0 {
		return nil
	}
	var cursors [MaxShards]cursor
	all := s.rewind(&cursors)
	names, pieces := make([][]byte, g.Shards()), make([][]byte, g.Shards())
	for slot := range all.All() {
		length, even := g.advance(&cursors, slot, names, pieces)
		holding := s.Holding(slot)
		if even && holding == g.Shards() && length > 0 {
			var err error
			even, err = g.coder().Verify(pieces)
			mustCode(err)
		}
		if !even && g.Suffices(holding) {
			uneven = uneven.With(slot)
		}
	}
	return uneven
}

// Patched returns the shard with the patch's pieces in place of its own, for the slots that both
// have. Both come from Parse. It fails if their geometries differ.
func (s *Shard) Patched(patch *Shard) ([]byte, error) { return s.merged(patch, s.Slots) }

// With is Patched, and also adds the slots that only the patch has.
func (s *Shard) With(patch *Shard) ([]byte, error) {
	return s.merged(patch, slices.Clone(s.Slots).Or(patch.Slots))
}

func (s *Shard) merged(patch *Shard, slots refset.Slots) ([]byte, error) {
	g := s.Geometry
	if patch.Geometry != g {
		return nil, vault.Errorf(vault.Invalid, "a shard of pack %s is coded %s, and cannot take pieces coded %s", s.Pack, g, patch.Geometry)
	}
	var entries, pieces []byte
	cursors := []cursor{s.start(), patch.start()}
	for slot := range slices.Clone(s.Slots).Or(patch.Slots).All() {
		var e entry
		var piece []byte
		for i := range cursors {
			if c := &cursors[i]; c.slots.Has(slot) {
				e, c.entries = g.entryAt(c.entries, 0), c.entries[g.entryBytes():]
				size := g.pieceBytes(e.chunkBytes())
				piece, c.pieces = c.pieces[:size], c.pieces[size:]
			}
		}
		if slots.Has(slot) {
			entries, pieces = append(entries, e...), append(pieces, piece...)
		}
	}
	return (&Shard{Pack: s.Pack, Geometry: g, Index: s.Index, Slots: slots, entries: entries, pieces: pieces}).Bytes(), nil
}
