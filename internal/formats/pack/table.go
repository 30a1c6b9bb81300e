// Package pack is the stored form of a pack: data shards and two parity shards, any two of which can be spared.
// Each shard names its Geometry, such as 4+2.
//
// Each chunk is erasure-coded on its own, so a piece of a shard, parity included, depends on one
// chunk alone. A shard with some slots left out is therefore still a shard: that is how slots are
// read without the rest of their pack, and how a node drops dead slots without asking any other.
// Slot numbers never change. The package does no I/O of its own.
package pack

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// MaxChunkBytes bounds one sealed chunk.
const MaxChunkBytes = 10 << 20

const (
	narrowVersion = 1
	wideVersion   = 3  // of every geometry but Narrow
	headerBytes   = 24 // version, data shards, parity shards, index, table length, pack ID
	idPieceAt     = 8  // in an entry, after the chunk's length and the piece's checksum
	maxEntryBytes = idPieceAt + len(vault.ChunkID{})/int(Narrow)
	sumBytes      = 4
	maxTableBytes = headerBytes + vault.MaxSlots*(maxEntryBytes+2) + sumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that guards stored bytes.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Chunk is one slot's content. A zero ID means that it is not in the index.
type Chunk struct {
	ID     vault.ChunkID
	Sealed []byte
}

// Sum carries a checksum on over the chunks. It guards them in memory, from their check to their coding (R1).
func Sum(sum uint32, chunks []Chunk) uint32 {
	for i := range chunks {
		sum = crc32.Update(sum, castagnoli, chunks[i].Sealed)
	}
	return sum
}

// Shard is a parsed shard. It borrows the bytes that it was parsed from.
type Shard struct {
	Pack     vault.PackID
	Geometry Geometry
	Index    int
	Slots    refset.Slots

	raw, entries, pieces []byte
}

// entry is one slot's line in a table.
type entry []byte

func (g Geometry) idPieceBytes() int { return g.pieceBytes(len(vault.ChunkID{})) }
func (g Geometry) entryBytes() int   { return idPieceAt + g.idPieceBytes() }

func (g Geometry) entryAt(entries []byte, i int) entry {
	width := g.entryBytes()
	return entries[i*width:][:width]
}

// entry returns the ith line of the table, and the length of its piece.
func (s *Shard) entry(i int) (e entry, pieceBytes int) {
	e = s.Geometry.entryAt(s.entries, i)
	return e, s.Geometry.pieceBytes(e.chunkBytes())
}

func (e entry) chunkBytes() int { return int(binary.BigEndian.Uint32(e) &^ wipedBit) }

func (e entry) vouchesFor(piece []byte) bool {
	return binary.BigEndian.Uint32(e[4:]) == Checksum(piece)
}

// version returns that of a shard without wiped slots.
func (g Geometry) version() byte {
	if g == Narrow {
		return narrowVersion
	}
	return wideVersion
}

// draft is a shard being filled in. What is not filled in yet holds anything.
type draft struct{ raw, entries, pieces []byte }

func (g Geometry) newDraft(from *Buffer, id vault.PackID, index int, slots refset.Slots, allPieceBytes int) draft {
	var scratch [64]byte
	head := append(scratch[:0], g.version(), byte(g.Data()), byte(g.Parity()), byte(index), 0, 0, 0, 0)
	head = slots.Append(append(head, id[:]...))
	table := len(head) + slots.Len()*g.entryBytes() + sumBytes
	binary.BigEndian.PutUint32(head[4:], uint32(table))
	raw := from.Take(table + allPieceBytes)
	copy(raw, head)
	return draft{raw: raw, entries: raw[len(head) : table-sumBytes], pieces: raw[table:]}
}

func (d draft) finish() []byte {
	end := len(d.raw) - len(d.pieces) - sumBytes
	binary.BigEndian.PutUint32(d.raw[end:], Checksum(d.raw[:end]))
	return d.raw
}

func damaged(what string) error { return vault.Errorf(vault.Damaged, "reading a shard: %s", what) }

// tableLength reads, from a shard's first bytes, where its pieces start.
func tableLength(head []byte) (int, error) {
	if len(head) < headerBytes {
		return 0, damaged("it is cut short")
	}
	length := binary.BigEndian.Uint32(head[4:])
	if length <= headerBytes+sumBytes || length > uint32(maxTableBytes) {
		return 0, damaged("its table has an impossible length")
	}
	return int(length), nil
}

// ParseTable reads a shard's table and ignores the pieces, which may be absent.
func ParseTable(raw []byte) (*Shard, error) {
	length, err := tableLength(raw)
	if err != nil {
		return nil, err
	}
	end := length - sumBytes
	if len(raw) < length || binary.BigEndian.Uint32(raw[end:]) != Checksum(raw[:end]) {
		return nil, damaged("its table fails its checksum")
	}
	g := GeometryOf(uint32(raw[1]), uint32(raw[2]))
	if g == 0 || raw[0] != g.version() && raw[0] != g.wipedVersion() {
		return nil, vault.Errorf(vault.Invalid, "shard format %d, coded %d+%d, is not known to this release", raw[0], raw[1], raw[2])
	}
	s := &Shard{Pack: vault.PackID(raw[8:]), Geometry: g, Index: int(raw[3]), raw: raw, pieces: raw[length:]}
	s.Slots, s.entries, err = s.Slots.Read(raw[headerBytes:end])
	if err != nil || s.Index >= g.Shards() || len(s.entries) != s.Slots.Len()*g.entryBytes() {
		return nil, damaged("its table is malformed")
	}
	return s, nil
}

// Parse reads a whole shard and checks every byte of it.
func Parse(raw []byte) (*Shard, error) {
	s, err := ParseTable(raw)
	if err != nil {
		return nil, err
	}
	rest := s.pieces
	for i := range s.Slots.Len() {
		e, size := s.entry(i)
		if size > len(rest) || !e.wiped() && !e.vouchesFor(rest[:size]) {
			return nil, damaged("a piece fails its checksum")
		}
		rest = rest[size:]
	}
	if len(rest) > 0 {
		return nil, damaged("bytes follow its last piece")
	}
	return s, nil
}
