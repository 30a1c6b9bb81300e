package pack

import (
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// runBytes is about how much of a pack is coded at once. A run stays in the processor's cache, with its
// shards, from its copy to its last checksum. Coding each small chunk alone would cost more in calls.
const runBytes = 128 << 10

// Split codes the chunks, one for each of the slots in order, into a pack's shards.
func (g Geometry) Split(into *Buffer, id vault.PackID, slots refset.Slots, chunks []Chunk) [][]byte {
	shards, _ := g.SplitAndSum(into, id, slots, chunks)
	return shards
}

// SplitAndSum is Split, and also returns the chunks' Sum. It takes that of each chunk after it has
// coded it, so a chunk that changed in memory before then gives another sum (R1).
func (g Geometry) SplitAndSum(into *Buffer, id vault.PackID, slots refset.Slots, chunks []Chunk) (shards [][]byte, sum uint32) {
	total, drafts := g.allPieceBytes(chunks), make([]draft, g.Shards())
	into.expect(g.Shards() * g.ShardBytes(slots, chunks))
	for index := range drafts {
		drafts[index] = g.newDraft(into, id, index, slots, total)
	}
	entries, pieces := make([][]byte, g.Shards()), make([][]byte, g.Shards())
	for entryAt, pieceAt := 0, 0; len(chunks) > 0; {
		run := firstRun(chunks)
		entryEnd, pieceEnd := entryAt+len(run)*g.entryBytes(), pieceAt+g.allPieceBytes(run)
		for index, d := range drafts {
			entries[index], pieces[index] = d.entries[entryAt:entryEnd], d.pieces[pieceAt:pieceEnd]
		}
		g.code(run, entries, pieces)
		sum = Sum(sum, run)
		chunks, entryAt, pieceAt = chunks[len(run):], entryEnd, pieceEnd
	}
	shards = make([][]byte, g.Shards())
	for index, d := range drafts {
		shards[index] = d.finish()
	}
	return shards, sum
}

// firstRun returns as many of the first chunks as reach runBytes.
func firstRun(chunks []Chunk) []Chunk {
	count := 0
	for size := 0; count < len(chunks) && size < runBytes; count++ {
		size += len(chunks[count].Sealed)
	}
	return chunks[:count]
}

// code fills in each shard's entries and pieces for some chunks.
func (g Geometry) code(chunks []Chunk, entries, pieces [][]byte) {
	at, width := 0, g.entryBytes()
	for i := range chunks {
		size := g.pieceBytes(len(chunks[i].Sealed))
		cut(chunks[i].Sealed, pieces[:g.Data()], at, at+size)
		cut(chunks[i].ID[:], entries[:g.Data()], i*width+idPieceAt, (i+1)*width)
		at += size
	}
	// The code works byte by byte, so coding several chunks at once is the same as coding each.
	mustCode(g.coder().Encode(entries))
	if at > 0 {
		mustCode(g.coder().Encode(pieces))
	}
	at = 0
	for i := range chunks {
		size := g.pieceBytes(len(chunks[i].Sealed))
		for index := range entries {
			e := entries[index][i*width:]
			binary.BigEndian.PutUint32(e, uint32(len(chunks[i].Sealed)))
			binary.BigEndian.PutUint32(e[4:], Checksum(pieces[index][at:at+size]))
		}
		at += size
	}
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
