package pack

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Shards holds what was read of one pack, by index; nil is a shard that was not. Pieces of different
// geometries do not go together, so shards that disagree about theirs give back nothing.
type Shards [MaxShards]*Shard

// geometry returns that of the shards, or zero if there are none or they disagree.
func (s *Shards) geometry() (g Geometry) {
	for _, shard := range s {
		if shard == nil {
			continue
		}
		if g != 0 && g != shard.Geometry {
			return 0
		}
		g = shard.Geometry
	}
	return g
}

// Holding counts the shards that have the slot.
func (s *Shards) Holding(slot uint16) (count int) {
	for _, shard := range s {
		if shard != nil && shard.Slots.Has(slot) {
			count++
		}
	}
	return count
}

// Join yields, in order, each slot that enough of the shards have. They come from Parse.
func (s *Shards) Join(yield func(slot uint16, chunk Chunk)) { s.JoinInto(nil, yield) }

// JoinInto is Join with the chunks in a buffer. They share no memory with the shards.
func (s *Shards) JoinInto(into *Buffer, yield func(slot uint16, chunk Chunk)) {
	g, largest := s.geometry(), 0
	for _, shard := range s[:g.Shards()] {
		if shard != nil {
			largest = max(largest, len(shard.pieces))
		}
	}
	out, pieces := into.Take(largest * g.Data())[:0], make([][]byte, g.Shards())
	s.walk(g, pieces, func(slot uint16, id vault.ChunkID, length int) {
		size := g.pieceBytes(length)
		if cap(out) < size*g.Data() {
			out = into.Take(size * g.Data())[:0]
		}
		out = g.assemble(out, pieces, size)
		yield(slot, Chunk{ID: id, Sealed: out[:length:length]})
		out = out[len(out):]
	})
}

// List is Join for IDs and lengths alone, for which ParseTable will do.
func (s *Shards) List(yield func(slot uint16, id vault.ChunkID, length int)) {
	s.walk(s.geometry(), nil, yield)
}

// walk sets pieces, unless it is nil, to each slot's pieces before it yields the slot.
func (s *Shards) walk(g Geometry, pieces [][]byte, yield func(slot uint16, id vault.ChunkID, length int)) {
	if g == 0 {
		return
	}
	var cursors [MaxShards]cursor
	filled := s.withData(g, pieces != nil)
	all, size := filled.rewind(&cursors), g.idPieceBytes()
	names, name := make([][]byte, g.Shards()), make([]byte, 0, size*g.Data())
	for slot := range all.All() {
		if length, ok := g.advance(&cursors, slot, names, pieces); ok {
			yield(slot, vault.ChunkID(g.assemble(name, names, size)), length)
		}
	}
}

// smallPieceBytes is the mean size up to which a call for each piece costs more than one more copy.
const smallPieceBytes = 2 << 10

// withData rebuilds absent data shards in one step if all the others have the same slots, which
// is several times faster than rebuilding small chunks one by one.
func (s *Shards) withData(g Geometry, withPieces bool) Shards {
	filled := *s
	if !slices.Contains(s[:g.Data()], nil) {
		return filled
	}
	var model *Shard
	entries, pieces, count := make([][]byte, g.Shards()), make([][]byte, g.Shards()), 0
	for index, shard := range s[:g.Shards()] {
		if shard == nil {
			continue
		}
		model = cmp.Or(model, shard)
		if !slices.Equal(shard.Slots, model.Slots) || len(shard.pieces) != len(model.pieces) {
			return filled
		}
		entries[index], pieces[index], count = shard.entries, shard.pieces, count+1
	}
	if !g.Suffices(count) || len(model.entries) == 0 || len(model.pieces) > model.Slots.Len()*smallPieceBytes {
		return filled
	}
	mustCode(g.coder().ReconstructData(entries))
	if withPieces && len(model.pieces) > 0 {
		mustCode(g.coder().ReconstructData(pieces))
	}
	for index, shard := range s[:g.Data()] {
		if shard != nil {
			continue
		}
		for at, width := 0, g.entryBytes(); at < len(model.entries); at += width {
			copy(entries[index][at:at+idPieceAt], model.entries[at:at+idPieceAt])
		}
		filled[index] = &Shard{Geometry: g, Slots: model.Slots, entries: entries[index], pieces: pieces[index]}
	}
	return filled
}

// cursor is the entries and pieces of a shard that are yet to be taken.
type cursor struct {
	slots           refset.Slots
	entries, pieces []byte
}

func (s *Shard) start() cursor { return cursor{s.Slots, s.entries, s.pieces} }

// rewind sets a cursor to the start of each shard, and returns the slots that any has.
func (s *Shards) rewind(cursors *[MaxShards]cursor) (all refset.Slots) {
	for index, shard := range s {
		if shard != nil {
			all, cursors[index] = all.Or(shard.Slots), shard.start()
		}
	}
	return all
}

// advance takes the slot's pieces off the shards that have it, and reports whether they suffice.
func (g Geometry) advance(cursors *[MaxShards]cursor, slot uint16, names, pieces [][]byte) (length int, ok bool) {
	found, agreed, width := 0, true, g.entryBytes()
	clear(pieces)
	for index := range names {
		c := &cursors[index]
		names[index] = nil
		if !c.slots.Has(slot) {
			continue
		}
		e := entry(c.entries[:width])
		agreed = agreed && (found == 0 || length == e.chunkBytes())
		found, length = found+1, e.chunkBytes()
		names[index], c.entries = e[idPieceAt:], c.entries[width:]
		if pieces != nil {
			size := g.pieceBytes(length)
			pieces[index], c.pieces = c.pieces[:size], c.pieces[size:]
		}
	}
	return length, agreed && g.Suffices(found)
}

// assemble puts the data pieces into the empty dst, which has room, rebuilding absent ones in place.
func (g Geometry) assemble(dst []byte, pieces [][]byte, size int) []byte {
	dst, whole := dst[:size*g.Data()], true
	for index, piece := range pieces[:g.Data()] {
		place := dst[index*size : (index+1)*size]
		if copy(place, piece) < size {
			pieces[index], whole = place[:0], false
		}
	}
	if !whole {
		mustCode(g.coder().ReconstructData(pieces))
	}
	return dst
}
