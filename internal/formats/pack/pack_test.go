package pack

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

var testPack = vault.NewPackID(1, 2, 3)

func split(sizes ...int) ([]Chunk, [][]byte) {
	random, chunks := rand.NewChaCha8([32]byte{}), make([]Chunk, len(sizes))
	for i, size := range sizes {
		chunks[i].Sealed = make([]byte, size)
		_, _ = random.Read(chunks[i].Sealed)
		_, _ = random.Read(chunks[i].ID[:])
	}
	return chunks, Narrow.Split(nil, testPack, firstSlots(len(sizes)), chunks)
}

func firstSlots(count int) refset.Slots { return refset.Slots(nil).WithRange(0, count) }

func section(raw []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(raw), 0, int64(len(raw)))
}

func TestAnyFourPiecesGiveBackAChunk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chunks, raws := split(rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 9), rapid.IntRange(0, 90000)), 1, 12).Draw(t, "sizes")...)
		var shards Shards
		for index, raw := range raws {
			absent := rapid.Uint64().Draw(t, "absent") & rapid.Uint64().Draw(t, "fewer")
			part, rotten, err := Select(nil, section(raw), refset.Slots{^absent}, false)
			require.NoError(t, err)
			require.False(t, rotten)
			shards[index], err = Parse(part)
			require.NoError(t, err)
		}
		joined := map[uint16]Chunk{}
		shards.Join(func(slot uint16, chunk Chunk) { joined[slot] = chunk })
		for slot := range firstSlots(len(chunks)).All() {
			if shards.Holding(slot) < vault.PackDataShards {
				require.NotContains(t, joined, slot)
			} else {
				require.Equal(t, chunks[slot], joined[slot])
			}
		}
		shards.List(func(slot uint16, id vault.ChunkID, length int) {
			require.Equal(t, chunks[slot].ID, id)
			require.Len(t, chunks[slot].Sealed, length)
		})
	})
}

func TestAnyFourWholeShardsGiveBackThePack(t *testing.T) {
	for _, sizes := range [][]int{{0}, {1, 0, 4097, 30}} {
		chunks, raws := split(sizes...)
		for gone := range vault.PackShards * vault.PackShards {
			var shards Shards
			for index, raw := range raws {
				if index != gone%vault.PackShards && index != gone/vault.PackShards {
					shards[index], _ = Parse(raw)
				}
			}
			var joined []Chunk
			shards.Join(func(_ uint16, chunk Chunk) { joined = append(joined, chunk) })
			require.Equal(t, chunks, joined)
		}
	}
}

// So nothing of a dropped chunk is left, in parity either.
func TestDroppingSlotsEqualsNeverHavingStoredThem(t *testing.T) {
	chunks, raws := split(100, 7001, 33, 20000)
	keep := refset.Slots(nil).With(0).With(3)
	for index, want := range Narrow.Split(nil, testPack, keep, []Chunk{chunks[0], chunks[3]}) {
		got, _, err := Select(nil, section(raws[index]), keep, false)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Len(t, want, Narrow.ShardBytes(keep, []Chunk{chunks[0], chunks[3]}))
	}
}

type countingReader struct {
	io.ReaderAt
	bytes int
}

func (c *countingReader) ReadAt(p []byte, at int64) (int, error) {
	c.bytes += len(p)
	return c.ReaderAt.ReadAt(p, at)
}

func TestOneSlotIsReadWithoutTheRest(t *testing.T) {
	_, raws := split(slices.Repeat([]int{32 << 10}, 128)...)
	from := &countingReader{ReaderAt: bytes.NewReader(raws[0])}
	_, _, err := Select(nil, io.NewSectionReader(from, 0, int64(len(raws[0]))), refset.Slots(nil).With(77), false)
	require.NoError(t, err)
	require.LessOrEqual(t, from.bytes, windowBytes+8<<10)
}

func TestEveryFlippedBitAndEveryTruncationIsCaught(t *testing.T) {
	_, raws := split(40, 13)
	for at := range raws[4] {
		flipped := bytes.Clone(raws[4])
		flipped[at] ^= 1 << (at % 8)
		for _, raw := range [][]byte{flipped, raws[4][:at]} {
			_, err := Parse(raw)
			require.ErrorIs(t, err, vault.Damaged)
			part, rotten, err := Select(nil, section(raw), firstSlots(2), false)
			if err == nil {
				require.True(t, rotten)
				sound, err := Parse(part)
				require.NoError(t, err)
				require.Equal(t, 1, sound.Slots.Len(), "the other piece is still served")
			}
		}
	}
}

// resum lets a changed table past its checksum.
func resum(raw []byte) {
	if length, err := tableLength(raw); err == nil && length <= len(raw) {
		binary.BigEndian.PutUint32(raw[length-sumBytes:], Checksum(raw[:length-sumBytes]))
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, raws := split(5)
	raws[0][0] = Widest.wipedVersion() + 1
	resum(raws[0])
	_, err := Parse(raws[0])
	require.ErrorContains(t, err, "not known to this release")
}

func TestFormatDoesNotChange(t *testing.T) {
	raws := Narrow.Split(nil, testPack, refset.Slots(nil).With(2), []Chunk{{ID: vault.ChunkID{1, 8: 2, 16: 3, 24: 4}, Sealed: []byte("abcdefg")}})
	require.Equal(t, "010402040000002f000100000000000200000000000000030102000000000715512ec0450000000000000042bdbc4b6999", hex.EncodeToString(raws[4]))
}

func FuzzShard(f *testing.F) {
	_, raws := split(40, 0, 13)
	f.Add(raws[0])
	f.Add(raws[5][:50])
	f.Fuzz(func(t *testing.T, raw []byte) {
		raw = bytes.Clone(raw)
		resum(raw)
		if part, _, err := Select(nil, section(raw), firstSlots(64), false); err == nil {
			_, err := Parse(part)
			require.NoError(t, err)
		}
		var shards Shards
		for index, one := range [][]byte{1: raws[1], 2: raws[2], 3: raws[3], 4: raw} {
			shards[index], _ = Parse(one)
		}
		shards.Join(func(_ uint16, chunk Chunk) { require.NotNil(t, chunk.Sealed) })
	})
}

func BenchmarkCoding(b *testing.B) {
	for name, size := range map[string]int{"1KiB": 1 << 10, "32KiB": 32 << 10} {
		chunks, raws := split(slices.Repeat([]int{size}, 4<<20/size)...)
		var whole Shards
		buffer := NewBuffer()
		for index := range raws {
			whole[index], _ = Parse(raws[index])
		}
		degraded := Shards{2: whole[2], 3: whole[3], 4: whole[4], 5: whole[5]}
		for job, run := range map[string]func(){
			"split":    func() { buffer.Release(); Narrow.Split(buffer, testPack, firstSlots(len(chunks)), chunks) },
			"join":     func() { whole.Join(func(uint16, Chunk) {}) },
			"degraded": func() { degraded.Join(func(uint16, Chunk) {}) },
		} {
			b.Run(job+"/"+name, func(b *testing.B) {
				b.SetBytes(4 << 20)
				b.ReportAllocs()
				for b.Loop() {
					run()
				}
			})
		}
	}
}

func TestUsedBufferLeavesNoTraceInShards(t *testing.T) {
	chunks, want := split(1, 2, 3, 4, 5, 1001)
	dirty := &Buffer{spare: bytes.Repeat([]byte{0xee}, 1<<16)}
	require.Equal(t, want, Narrow.Split(dirty, testPack, firstSlots(len(chunks)), chunks))
	got, _, err := Select(dirty, section(want[5]), firstSlots(len(chunks)), false)
	require.NoError(t, err)
	require.Equal(t, want[5], got)
}
