package chunk

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

var testCodec = NewCodec([32]byte{1, 2, 3})

func randomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func text(size int) (data []byte) {
	for random := rand.New(rand.NewPCG(1, 2)); len(data) < size; {
		data = fmt.Appendf(data, "patient %d was seen in ward %d; ", random.Uint32(), random.IntN(99))
	}
	return data[:size]
}

func cutter(t testing.TB, average int) *Cutter {
	c, err := testCodec.NewCutter(average)
	require.NoError(t, err)
	return c
}

func endsOf(c *Cutter, data []byte) (ends []int) {
	for end, length := 0, c.Next(data); length > 0; length = c.Next(data[end:]) {
		end += length
		ends = append(ends, end)
	}
	return ends
}

// If this fails, new backups no longer share chunks with old ones.
func TestCutPointsAndKeysNeverChange(t *testing.T) {
	data, digest := randomBytes(64<<20), sha256.New()
	for average := MinAverage; average <= MaxAverage; average *= 2 {
		part := data[:min(len(data), 2000*average)]
		ends := endsOf(cutter(t, average), part)
		require.InEpsilon(t, average, len(part)/len(ends), 0.15)
		_, _ = fmt.Fprintln(digest, ends)
	}
	require.Equal(t, "4034003730a2b9d1a0a4e354398946e11d109c4d3a3209a1d806a1a42526d6c3", hex.EncodeToString(digest.Sum(nil)))
	key := testCodec.Key([]byte("lockvault"))
	require.Equal(t, "439b7a65cbaa4c8d3ef44872dd2489ecf7344ec3cc592946df7efcc35d25d05d", hex.EncodeToString(key[:]))
}

func TestCutsAreKeyed(t *testing.T) {
	other, err := NewCodec([32]byte{9}).NewCutter(1024)
	require.NoError(t, err)
	data := randomBytes(1 << 16)
	require.NotEqual(t, endsOf(cutter(t, 1024), data), endsOf(other, data))
	for _, average := range []int{-1024, 0, 512, 3000, 2 << 20} {
		_, err := testCodec.NewCutter(average)
		require.ErrorIs(t, err, vault.Invalid)
	}
}

func FuzzCutter(f *testing.F) {
	f.Add(randomBytes(20_000), uint16(777))
	f.Add(append(make([]byte, 9000), text(9000)...), uint16(1))
	c := cutter(f, 1024)
	f.Fuzz(func(t *testing.T, data []byte, short uint16) {
		// The rule of the format, a byte at a time.
		var want []int
		var hash uint64
		for i, start := 0, 0; i < len(data); i++ {
			hash = hash<<1 + c.gear[data[i]]
			if length := i + 1 - start; length > 512 && hash>>55 == 0 || length == 4096 {
				want, start = append(want, i+1), i+1
			}
		}
		require.Equal(t, want, endsOf(c, data))
		first := c.Next(data)
		require.Equal(t, first > 0, c.MayEnd(data[:first]))
		if first > 0 {
			require.False(t, c.MayEnd(data[:int(short)%first]))
		}
	})
}

func TestSealedChunksOpen(t *testing.T) {
	for _, size := range []int{0, 1, 63, 64, 255, 1024, 70_000, MaxSize} {
		for _, plain := range [][]byte{randomBytes(size), text(size), make([]byte, size)} {
			key := testCodec.Key(plain)
			sealed := testCodec.Seal([]byte("kept"), &key, plain)[4:]
			require.LessOrEqual(t, len(sealed), size+Overhead)
			require.NotEqual(t, sealed, testCodec.Seal(nil, &key, plain), "the nonce is fresh")
			opened, err := testCodec.Open([]byte("kept"), &key, sealed)
			require.NoError(t, err)
			require.True(t, bytes.Equal(append([]byte("kept"), plain...), opened))
		}
	}
}

func TestOnlyRandomBytesSkipCompression(t *testing.T) {
	require.False(t, worthCompressing(randomBytes(1024)))
	require.False(t, worthCompressing(randomBytes(65536)))
	require.True(t, worthCompressing(text(1024)))
	require.True(t, worthCompressing(append(randomBytes(50_000), text(15_000)...)))
}

func TestR1_OpenRefusesBytesThatDoNotMatchTheKey(t *testing.T) {
	plain := text(1000)
	key := testCodec.Key(plain)
	sealed := testCodec.Seal(nil, &key, plain)
	bad := [][]byte{nil, sealed[:len(sealed)-1], testCodec.Seal(nil, &key, text(999)), testCodec.Seal(nil, &key, make([]byte, MaxSize+1))}
	for i := range sealed {
		flipped := slices.Clone(sealed)
		flipped[i] ^= 1
		bad = append(bad, flipped)
	}
	for _, sealed := range bad {
		_, err := testCodec.Open(nil, &key, sealed)
		require.ErrorIs(t, err, vault.Damaged)
	}
	_, err := NewCodec([32]byte{9}).Open(nil, &key, sealed)
	require.ErrorIs(t, err, vault.Damaged, "another cluster's chunk")
}

// A client knows the key, so it can put any frame behind a good tag.
func FuzzOpen(f *testing.F) {
	plain := text(300)
	key := testCodec.Key(plain)
	f.Add(byte(formatRaw), plain)
	f.Add(byte(formatZstd), compressors.New().(*compressor).compress(plain))
	f.Fuzz(func(t *testing.T, format byte, body []byte) {
		header := append([]byte{format}, make([]byte, nonceSize)...)
		if opened, err := testCodec.Open(nil, &key, newAEAD(&key).Seal(header, header[1:], body, header[:1])); err == nil {
			require.Equal(t, plain, opened)
		}
	})
}

func BenchmarkChunk(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10} {
		run := func(name string, bytes int, work func()) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(bytes))
				b.ReportAllocs()
				for b.Loop() {
					work()
				}
			})
		}
		data, c := randomBytes(8<<20), cutter(b, size)
		run("cut", len(data), func() { endsOf(c, data) })
		run("key", size, func() { testCodec.Key(data[:size]) })
		for name, plain := range map[string][]byte{"random": data[:size], "text": text(size)} {
			key, room := testCodec.Key(plain), make([]byte, 0, 2*size)
			sealed := testCodec.Seal(nil, &key, plain)
			run("seal-"+name, size, func() { testCodec.Seal(room, &key, plain) })
			run("open-"+name, size, func() { _, _ = testCodec.Open(room, &key, sealed) })
		}
	}
}
