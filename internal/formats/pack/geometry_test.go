package pack

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func eachGeometry(t *testing.T, test func(*testing.T, Geometry)) {
	t.Helper()
	for g := Narrow; g <= Widest; g++ {
		t.Run(g.String(), func(t *testing.T) { test(t, g) })
	}
}

func parseAll(t *testing.T, raws [][]byte) (shards Shards) {
	t.Helper()
	for index, raw := range raws {
		var err error
		shards[index], err = Parse(raw)
		require.NoError(t, err)
	}
	return shards
}

func joinAll(shards Shards) (chunks []Chunk) {
	shards.Join(func(_ uint16, chunk Chunk) { chunks = append(chunks, chunk) })
	return chunks
}

func TestEveryGeometrySparesAnyTwoShardsAndNoThird(t *testing.T) {
	eachGeometry(t, func(t *testing.T, g Geometry) {
		// Small chunks are rebuilt all at once, and large ones one by one.
		for _, sizes := range [][]int{{0}, {1, 0, 4097, 30}, {200_001, 7, 90_000}} {
			chunks, _ := split(sizes...)
			raws := g.Split(nil, testPack, firstSlots(len(chunks)), chunks)
			require.Len(t, raws[0], g.ShardBytes(firstSlots(len(chunks)), chunks))
			whole := parseAll(t, raws)
			require.Empty(t, whole.Uneven())
			for a := range g.Shards() {
				for b := range a + 1 {
					shards := whole
					shards[a], shards[b] = nil, nil
					require.Equal(t, chunks, joinAll(shards))
				}
			}
			whole[0], whole[2], whole[g.Data()] = nil, nil, nil
			require.Empty(t, joinAll(whole))
		}
	})
}

// wipe changes a shard in place, as a node does.
func wipe(t *testing.T, raw []byte, keep refset.Slots) Wiping {
	wiping, err := Wipe(section(raw), keep)
	require.NoError(t, err)
	for _, r := range wiping.Changed {
		copy(raw[r.At:][:r.Length], wiping.Table[r.At:])
	}
	for _, r := range wiping.Zeros {
		clear(raw[r.At:][:r.Length])
	}
	return wiping
}

func TestAWipeChangesLittleOfALongTable(t *testing.T) {
	eachGeometry(t, func(t *testing.T, g Geometry) {
		chunks, _ := split(slices.Repeat([]int{100}, 2000)...)
		keep := firstSlots(len(chunks))
		raw := g.Split(nil, testPack, keep, chunks)[0]
		for _, slot := range []uint16{700, 0, 1999, 701} {
			keep = keep.AndNot(refset.Slots(nil).With(slot))
			wiping, changed := wipe(t, raw, keep), 0
			for _, r := range wiping.Changed {
				changed += r.Length
			}
			require.Less(t, changed, 100)
			require.Equal(t, wiping.Table, raw[:len(wiping.Table)])
			_, err := Parse(raw)
			require.NoError(t, err)
		}
	})
}

func TestWipingEqualsNeverHavingStoredInEveryGeometry(t *testing.T) {
	eachGeometry(t, func(t *testing.T, g Geometry) {
		chunks, _ := split(100, 7001, 33, 20000)
		keep := refset.Slots(nil).With(0).With(3)
		want := g.Split(nil, testPack, keep, []Chunk{chunks[0], chunks[3]})
		for index, raw := range g.Split(nil, testPack, firstSlots(len(chunks)), chunks) {
			require.Equal(t, 2, wipe(t, raw, keep).Left)
			require.Equal(t, g.wipedVersion(), raw[0])
			_, err := Parse(raw)
			require.NoError(t, err)
			got, rotten, err := Select(nil, section(raw), firstSlots(len(chunks)), false)
			require.NoError(t, err)
			require.False(t, rotten)
			require.Equal(t, want[index], got)
		}
	})
}

func TestAWrongPieceIsFoundAndPatchedInEveryGeometry(t *testing.T) {
	eachGeometry(t, func(t *testing.T, g Geometry) {
		chunks, _ := split(100, 7001, 7001)
		second, last := refset.Slots(nil).With(1), g.Shards()-1
		raws := g.Split(nil, testPack, firstSlots(len(chunks)), chunks)
		shards := parseAll(t, raws)
		wrong, err := shards[last].Patched(parseAll(t, g.Split(nil, testPack, second, chunks[2:]))[last])
		require.NoError(t, err)
		shards[last], err = Parse(wrong)
		require.NoError(t, err)
		require.Equal(t, second, shards.Uneven())
		mended, err := shards[last].Patched(parseAll(t, raws)[last].Part(1, testPack, second))
		require.NoError(t, err)
		require.Equal(t, raws[last], mended)
	})
}

func TestPiecesOfDifferentGeometriesAreNeverMixed(t *testing.T) {
	chunks, raws := split(5000)
	narrow, wide := parseAll(t, raws), parseAll(t, Geometry(8).Split(nil, testPack, firstSlots(1), chunks))
	_, err := narrow[1].With(wide[1])
	require.ErrorIs(t, err, vault.Invalid)
	narrow[1] = wide[1]
	require.Empty(t, joinAll(narrow))
}

func TestAHeaderWhoseVersionAndGeometryDoNotGoTogetherIsRefused(t *testing.T) {
	chunks, _ := split(5)
	sound := Geometry(8).Split(nil, testPack, firstSlots(1), chunks)[0]
	for _, head := range [][]byte{{1, 8, 2}, {2, 8, 2}, {3, 4, 2}, {3, 8, 3}, {3, 0, 2}, {3, 3, 2}, {3, 13, 2}, {5, 8, 2}} {
		raw := bytes.Clone(sound)
		copy(raw, head)
		resum(raw)
		_, err := Parse(raw)
		require.ErrorContains(t, err, "not known to this release", head)
	}
}

func TestWideFormatDoesNotChange(t *testing.T) {
	chunk := Chunk{ID: vault.ChunkID{1, 4: 2, 28: 3, 31: 4}, Sealed: []byte("abcdefghijk")}
	raws := Geometry(8).Split(nil, testPack, refset.Slots(nil).With(2), []Chunk{chunk})
	require.Equal(t, "030802090000002b000100000000000200000000000000030102000000000b0cd70dede700003f6a4c77c768f3", hex.EncodeToString(raws[9]))
}

// times multiplies in GF(2^8) with the polynomial 0x11d.
func times(a, b byte) (product byte) {
	for ; b > 0; a, b = a<<1^a>>7*0x1d, b>>1 {
		product ^= b & 1 * a
	}
	return product
}

// The manual gives the code as a polynomial's values, so that data can be read without this program's library.
func TestShardsAreValuesOfOnePolynomial(t *testing.T) {
	eachGeometry(t, func(t *testing.T, g Geometry) {
		terms, _ := split(g.Data())
		values := make([]byte, g.Shards())
		for x := range values {
			for _, term := range terms[0].Sealed {
				values[x] = times(values[x], byte(x)) ^ term
			}
		}
		for index, raw := range g.Split(nil, testPack, firstSlots(1), []Chunk{{Sealed: values[:g.Data()]}}) {
			require.Equal(t, values[index], raw[len(raw)-1])
		}
	})
}
