package pack

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestCodingInRunsEqualsCodingEachChunkAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := Geometry(rapid.IntRange(int(Narrow), int(Widest)).Draw(t, "data shards"))
		sizes := rapid.OneOf(rapid.IntRange(0, 9), rapid.IntRange(0, 2*runBytes), rapid.IntRange(runBytes-1, runBytes+1))
		chunks, _ := split(rapid.SliceOfN(sizes, 0, 12).Draw(t, "sizes")...)
		raws, sum := g.SplitAndSum(nil, testPack, firstSlots(len(chunks)), chunks)
		require.Equal(t, Sum(0, chunks), sum)
		for i := range chunks {
			slot := refset.Slots(nil).With(uint16(i))
			for index, want := range g.Split(nil, testPack, slot, chunks[i:i+1]) {
				got, _, err := Select(nil, section(raws[index]), slot, false)
				require.NoError(t, err)
				require.Equal(t, want, got)
			}
		}
	})
}

// BenchmarkWrite is the coding and the check of a pack that a node stores. It takes turns with
// many packs and buffers, since a node's are not in the processor's cache.
func BenchmarkWrite(b *testing.B) {
	const packBytes, turns = 4 << 20, 48
	for _, size := range []int{1 << 10, 64 << 10} {
		var packs [turns][]Chunk
		var rooms [turns][]byte
		for i := range turns {
			packs[i], _ = split(slices.Repeat([]int{size}, packBytes/size)...)
			rooms[i] = slices.Repeat([]byte{1}, 2*packBytes)
		}
		slots := firstSlots(packBytes / size)
		for _, g := range []Geometry{Narrow, 8} {
			b.Run(fmt.Sprintf("%s/%dKiB", g, size>>10), func(b *testing.B) {
				b.SetBytes(packBytes)
				for i := 0; b.Loop(); i++ {
					g.SplitAndSum(&Buffer{spare: rooms[i%turns]}, testPack, slots, packs[i%turns])
				}
			})
		}
	}
}
