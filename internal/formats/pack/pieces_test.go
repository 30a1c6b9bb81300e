package pack

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestPiecesMakeTheSameChunksAsJoining(t *testing.T) {
	var chunks []Chunk
	for _, size := range []int{0, 1, 5, 70_001, 70_002, 65_536} {
		sealed := make([]byte, size)
		_, _ = rand.Read(sealed)
		chunks = append(chunks, Chunk{ID: vault.ChunkID{byte(size)}, Sealed: sealed})
	}
	raws := Narrow.Split(nil, vault.PackID{1}, refset.Slots(nil).WithRange(0, len(chunks)), chunks)
	for _, present := range [][]int{{0, 1, 2, 3}, {1, 2, 3, 4}, {0, 1, 3, 5}} {
		var shards Shards
		for _, index := range present {
			var err error
			shards[index], err = Parse(raws[index])
			require.NoError(t, err)
		}
		var found []Chunk
		inPlace := shards.InPieces(nil, func(_ uint16, c Chunk) {
			require.NotNil(t, c.Sealed, "nil means lost")
			found = append(found, Chunk{ID: c.ID, Sealed: append(slices.Clone(c.Sealed), slices.Concat(c.Rest...)...)})
		})
		require.Equal(t, chunks, found)
		require.Equal(t, slices.Max(present) < Narrow.Data(), inPlace)
	}
}
