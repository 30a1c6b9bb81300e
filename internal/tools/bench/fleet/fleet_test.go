package fleet

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func TestASeedGivesTheSameBytesAndScheduleForEver(t *testing.T) {
	f := New(1, 0.01, Laptops, Servers, Databases)
	sum := sha256.New()
	for range 5 {
		for _, turn := range f.Schedule() {
			fmt.Fprintln(sum, turn.Machine.Name, turn.Site, turn.Lock, turn.Machine.Digest())
		}
		f.Advance()
	}
	require.Equal(t, "f5feedaecea6d0abea89f48aee169109", fmt.Sprintf("%x", sum.Sum(nil)[:16]))
}

func TestMachinesHaveTheStatedSizesSharingAndChange(t *testing.T) {
	for _, kind := range []Kind{Laptops, Servers, Databases} {
		f := New(2, 1500/float64(kind.Count), kind)
		var total, shared, changed float64
		before := map[*File][]byte{}
		for _, m := range f.Machines {
			require.Len(t, m.Files, kind.Files)
			for i, file := range m.Files {
				total += float64(len(file.Data))
				if file.shared {
					shared += float64(len(file.Data))
				}
				before[&m.Files[i]] = slices.Clone(file.Data)
			}
		}
		require.InEpsilon(t, kind.MeanBytes, total/float64(len(f.Machines)), 0.1, kind.Name)
		require.InDelta(t, float64(kind.SharedFiles)/float64(kind.Files), shared/total, 0.04, kind.Name)

		f.Advance()
		for _, m := range f.Machines {
			require.True(t, slices.ContainsFunc(m.Files, func(file File) bool { return file.Night == 2 }))
		}
		total = 0
		for file, old := range before {
			if len(old) != len(file.Data) {
				continue // an insertion hides how much was rewritten
			}
			total += float64(len(old))
			for i := range old {
				if old[i] != file.Data[i] {
					changed++
				}
			}
		}
		require.Greater(t, changed/total, kind.LeastChange, kind.Name)
		require.Less(t, changed/total, kind.MostChange, kind.Name)
	}
}

func TestContentCompressesAboutTwoToOne(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	require.NoError(t, err)
	data, packed := newContent(newRand(3, 0, 0, 0), 1<<20), 0
	for piece := range slices.Chunk(data, 1<<10) {
		packed += len(encoder.EncodeAll(piece, nil))
	}
	require.InDelta(t, 2, float64(len(data))/float64(packed), 0.1)
}
