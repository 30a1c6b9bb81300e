package pack

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// leastPieceBytes is the mean size below which handling pieces one by one costs more than joining them.
const leastPieceBytes = 4 << 10

// InPieces is JoinInto that leaves the chunks where they lie, if the data shards have them all and they are not small.
// Each chunk is then its Sealed followed by its Rest, and lasts only as long as the shards do.
func (s *Shards) InPieces(into *Buffer, yield func(slot uint16, chunk Chunk)) (inPlace bool) {
	g := s.geometry()
	differs := func(shard *Shard) bool { return shard == nil || !slices.Equal(shard.Slots, s[0].Slots) }
	hasParity := slices.ContainsFunc(s[g.Data():], func(shard *Shard) bool { return shard != nil })
	if g == 0 || hasParity || slices.ContainsFunc(s[:g.Data()], differs) || len(s[0].pieces) < s[0].Slots.Len()*leastPieceBytes {
		s.JoinInto(into, yield)
		return false
	}
	pieces, all := make([][]byte, g.Shards()), make([][]byte, 0, s[0].Slots.Len()*g.Data())
	s.walk(g, pieces, func(slot uint16, id vault.ChunkID, length int) {
		first := len(all)
		for _, piece := range pieces[:g.Data()] {
			piece = piece[:min(len(piece), length)] // the last ones are padded
			all, length = append(all, piece), length-len(piece)
		}
		yield(slot, Chunk{ID: id, Sealed: all[first], Rest: all[first+1 : len(all) : len(all)]})
	})
	return true
}
