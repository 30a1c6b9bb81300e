package pack

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Packs are coded in parallel, so each call keeps to one goroutine.
var coder = sync.OnceValue(func() reedsolomon.Encoder {
	code, err := reedsolomon.New(vault.PackDataShards, vault.PackParityShards, reedsolomon.WithMaxGoroutines(1))
	mustCode(err)
	return code
})

// mustCode stops on an error that only a wrong count or size of pieces can cause.
func mustCode(err error) {
	if err != nil {
		panic("pack: erasure coding: " + err.Error())
	}
}

// Split codes the chunks, one for each of the slots in order, into a pack's shards.
func Split(into *Buffer, id vault.PackID, slots refset.Slots, chunks []Chunk) (shards [vault.PackShards][]byte) {
	total := allPieceBytes(chunks)
	var (
		drafts          [vault.PackShards]draft
		entries, pieces [vault.PackShards][]byte
	)
	for index := range drafts {
		drafts[index] = newDraft(into, id, index, slots, total)
		entries[index], pieces[index] = drafts[index].entries, drafts[index].pieces
	}
	at := 0
	for i := range chunks {
		rest, name := chunks[i].Sealed, chunks[i].ID[:]
		size := pieceBytes(len(rest))
		for index := range vault.PackDataShards {
			piece := pieces[index][at : at+size]
			copied := copy(piece, rest)
			clear(piece[copied:])
			rest = rest[copied:]
			name = name[copy(entryAt(entries[index], i)[idPieceAt:], name):]
		}
		at += size
	}
	// The code works byte by byte, so coding all chunks at once is the same as coding each.
	for _, part := range [][][]byte{entries[:], pieces[:]} {
		if len(part[0]) > 0 {
			mustCode(coder().Encode(part))
		}
	}
	for index, d := range drafts {
		rest := d.pieces
		for i := range chunks {
			e := entryAt(d.entries, i)
			binary.BigEndian.PutUint32(e, uint32(len(chunks[i].Sealed)))
			binary.BigEndian.PutUint32(e[4:], Checksum(rest[:e.pieceBytes()]))
			rest = rest[e.pieceBytes():]
		}
		shards[index] = d.finish()
	}
	return shards
}

// ShardBytes returns the length of each shard that Split gives.
func ShardBytes(slots refset.Slots, chunks []Chunk) int {
	return headerBytes + len(slots.Append(nil)) + slots.Len()*entryBytes + sumBytes + allPieceBytes(chunks)
}

func allPieceBytes(chunks []Chunk) (total int) {
	for i := range chunks {
		total += pieceBytes(len(chunks[i].Sealed))
	}
	return total
}

// Shards holds what was read of one pack, by index; nil is a shard that was not.
type Shards [vault.PackShards]*Shard

// Holding counts the shards that have the slot.
func (s *Shards) Holding(slot uint16) (count int) {
	for _, shard := range s {
		if shard != nil && shard.Slots.Has(slot) {
			count++
		}
	}
	return count
}

// Join yields, in order, each slot that at least four of the shards have. They come from Parse.
func (s *Shards) Join(yield func(slot uint16, chunk Chunk)) { s.JoinInto(nil, yield) }

// JoinInto is Join with the chunks in a buffer. They share no memory with the shards.
func (s *Shards) JoinInto(into *Buffer, yield func(slot uint16, chunk Chunk)) {
	largest := 0
	for _, shard := range s {
		if shard != nil {
			largest = max(largest, len(shard.pieces))
		}
	}
	out, pieces := into.Take(largest * vault.PackDataShards)[:0], make([][]byte, vault.PackShards)
	s.walk(pieces, func(slot uint16, id vault.ChunkID, length int) {
		size := pieceBytes(length)
		if cap(out) < size*vault.PackDataShards {
			out = into.Take(size * vault.PackDataShards)[:0]
		}
		out = assemble(out, pieces, size)
		yield(slot, Chunk{ID: id, Sealed: out[:length:length]})
		out = out[len(out):]
	})
}

// List is Join for IDs and lengths alone, for which ParseTable will do.
func (s *Shards) List(yield func(slot uint16, id vault.ChunkID, length int)) { s.walk(nil, yield) }

// walk sets pieces, unless it is nil, to each slot's pieces before it yields the slot.
func (s *Shards) walk(pieces [][]byte, yield func(slot uint16, id vault.ChunkID, length int)) {
	var (
		all     refset.Slots
		cursors [vault.PackShards]Shard
	)
	for index, shard := range s.withData(pieces != nil) {
		if shard != nil {
			all, cursors[index] = all.Or(shard.Slots), *shard
		}
	}
	names, name := make([][]byte, vault.PackShards), make([]byte, 0, len(vault.ChunkID{}))
	for slot := range all.All() {
		if length, ok := advance(&cursors, slot, names, pieces); ok {
			yield(slot, vault.ChunkID(assemble(name, names, entryBytes-idPieceAt)), length)
		}
	}
}

// smallPieceBytes is the mean size up to which a call for each piece costs more than one more copy.
const smallPieceBytes = 2 << 10

// withData rebuilds absent data shards in one step if all the others have the same slots, which
// is several times faster than rebuilding small chunks one by one.
func (s *Shards) withData(withPieces bool) Shards {
	filled := *s
	if !slices.Contains(s[:vault.PackDataShards], nil) {
		return filled
	}
	var (
		model           *Shard
		entries, pieces [vault.PackShards][]byte
		count           int
	)
	for index, shard := range s {
		if shard == nil {
			continue
		}
		if model = cmp.Or(model, shard); !slices.Equal(shard.Slots, model.Slots) || len(shard.pieces) != len(model.pieces) {
			return filled
		}
		entries[index], pieces[index], count = shard.entries, shard.pieces, count+1
	}
	if count < vault.PackDataShards || len(model.entries) == 0 || len(model.pieces) > len(model.entries)/entryBytes*smallPieceBytes {
		return filled
	}
	mustCode(coder().ReconstructData(entries[:]))
	if withPieces && len(model.pieces) > 0 {
		mustCode(coder().ReconstructData(pieces[:]))
	}
	for index, shard := range s[:vault.PackDataShards] {
		if shard != nil {
			continue
		}
		for i := range len(model.entries) / entryBytes {
			copy(entryAt(entries[index], i)[:idPieceAt], entryAt(model.entries, i))
		}
		filled[index] = &Shard{Slots: model.Slots, entries: entries[index], pieces: pieces[index]}
	}
	return filled
}

// advance takes the slot's pieces off the shards that have it, and reports whether they suffice.
func advance(cursors *[vault.PackShards]Shard, slot uint16, names, pieces [][]byte) (length int, ok bool) {
	found, agreed := 0, true
	clear(pieces)
	for index := range cursors {
		c := &cursors[index]
		names[index] = nil
		if !c.Slots.Has(slot) {
			continue
		}
		e := entryAt(c.entries, 0)
		agreed = agreed && (found == 0 || length == e.chunkBytes())
		found, length = found+1, e.chunkBytes()
		names[index], c.entries = e[idPieceAt:], c.entries[entryBytes:]
		if pieces != nil {
			pieces[index], c.pieces = c.pieces[:e.pieceBytes()], c.pieces[e.pieceBytes():]
		}
	}
	return length, agreed && found >= vault.PackDataShards
}

// assemble puts the four data pieces into the empty dst, which has room, rebuilding absent ones in place.
func assemble(dst []byte, pieces [][]byte, size int) []byte {
	dst, whole := dst[:size*vault.PackDataShards], true
	for index, piece := range pieces[:vault.PackDataShards] {
		place := dst[index*size : (index+1)*size]
		if copy(place, piece) < size {
			pieces[index], whole = place[:0], false
		}
	}
	if !whole {
		mustCode(coder().ReconstructData(pieces))
	}
	return dst
}
