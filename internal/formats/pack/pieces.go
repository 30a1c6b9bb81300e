package pack

import "slices"

// Pieces is one chunk as its shards hold it.
type Pieces struct {
	Geometry Geometry
	Length   int      // of the sealed chunk
	ByShard  [][]byte // nil where a shard was not read
}

// Join returns the sealed chunk, in room if that is large enough. The pieces must suffice, and each have the geometry's PieceBytes.
func (p *Pieces) Join(room []byte) []byte {
	size := p.Geometry.pieceBytes(p.Length)
	room = slices.Grow(room[:0], size*p.Geometry.Data())
	return p.Geometry.assemble(room, slices.Clone(p.ByShard), size)[:p.Length]
}

// PieceBytes returns the length of each piece of a sealed chunk.
func (g Geometry) PieceBytes(chunkBytes int) int { return g.pieceBytes(chunkBytes) }

// Pieces returns the shard's pieces, one after another, and the length of the chunk that each is a piece of.
func (s *Shard) Pieces() (pieces []byte, chunkBytes []uint32) {
	chunkBytes = make([]uint32, s.Slots.Len())
	for i := range chunkBytes {
		e, _ := s.entry(i)
		chunkBytes[i] = uint32(e.chunkBytes())
	}
	return s.pieces, chunkBytes
}
