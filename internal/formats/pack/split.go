package pack

import (
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Split codes the chunks, one for each of the slots in order, into a pack's shards.
func (g Geometry) Split(into *Buffer, id vault.PackID, slots refset.Slots, chunks []Chunk) [][]byte {
	total, drafts := g.allPieceBytes(chunks), make([]draft, g.Shards())
	entries, pieces := make([][]byte, g.Shards()), make([][]byte, g.Shards())
	for index := range drafts {
		drafts[index] = g.newDraft(into, id, index, slots, total)
		entries[index], pieces[index] = drafts[index].entries, drafts[index].pieces
	}
	at, width := 0, g.entryBytes()
	for i := range chunks {
		size := g.pieceBytes(len(chunks[i].Sealed))
		cut(chunks[i].Sealed, pieces[:g.Data()], at, at+size)
		cut(chunks[i].ID[:], entries[:g.Data()], i*width+idPieceAt, (i+1)*width)
		at += size
	}
	// The code works byte by byte, so coding all chunks at once is the same as coding each.
	for _, part := range [][][]byte{entries, pieces} {
		if len(part[0]) > 0 {
			mustCode(g.coder().Encode(part))
		}
	}
	shards := make([][]byte, g.Shards())
	for index, d := range drafts {
		rest := d.pieces
		for i := range chunks {
			e, size := d.entries[i*width:], g.pieceBytes(len(chunks[i].Sealed))
			binary.BigEndian.PutUint32(e, uint32(len(chunks[i].Sealed)))
			binary.BigEndian.PutUint32(e[4:], Checksum(rest[:size]))
			rest = rest[size:]
		}
		shards[index] = d.finish()
	}
	return shards
}

// cut spreads whole over the same range of each of the parts, and pads it with zeros.
func cut(whole []byte, parts [][]byte, from, to int) {
	for _, part := range parts {
		copied := copy(part[from:to], whole)
		clear(part[from+copied : to])
		whole = whole[copied:]
	}
}

// ShardBytes returns the length of each shard that Split gives.
func (g Geometry) ShardBytes(slots refset.Slots, chunks []Chunk) int {
	return headerBytes + len(slots.Append(nil)) + slots.Len()*g.entryBytes() + sumBytes + g.allPieceBytes(chunks)
}

func (g Geometry) allPieceBytes(chunks []Chunk) (total int) {
	for i := range chunks {
		total += g.pieceBytes(len(chunks[i].Sealed))
	}
	return total
}
