package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestOnePassSeesWhatSingleReadsDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, _, err := openStore(vfs.NewMem(), "entries", quiet, nil)
		require.NoError(t, err)
		defer func() { require.NoError(t, s.close(false)) }()
		for range 6 {
			o, count := rapid.SampledFrom([]op{opAdd, opDrop}).Draw(t, "op"), rapid.IntRange(1, 20).Draw(t, "rows")
			ids, refs := make([]vault.ChunkID, count), make([]vault.Ref, count)
			for i := range ids {
				ids[i] = vault.ChunkID{rapid.ByteMax(8).Draw(t, "id")}
				refs[i] = vault.Ref{Pack: vault.PackID{1}, Slot: rapid.Uint16Max(2).Draw(t, "slot")}
			}
			visits := make([]int, count)
			_, err := s.update(func(tx txn) error {
				return tx.visitInOnePass(o, encodeRows(ids, refs), func(tx txn, i int, row []byte, old entry) entry {
					single, err := tx.get(&ids[i])
					require.NoError(t, err)
					require.Equal(t, single.append(nil), old.append(nil))
					visits[i]++
					e := o.change(old, row, refset.Set{})
					tx.set(&ids[i], old, e)
					return e
				})
			})
			require.NoError(t, err)
			require.Equal(t, slices.Repeat([]int{1}, count), visits)
			if rapid.Bool().Draw(t, "flush") {
				require.NoError(t, s.flush(1))
			}
		}
	})
}

// BenchmarkReadingForDrops reads one in so many of the entries, which only the disk has.
func BenchmarkReadingForDrops(b *testing.B) {
	s, _, err := openStore(vfs.Default, b.TempDir(), quiet, nil)
	require.NoError(b, err)
	defer func() { require.NoError(b, s.close(false)) }()
	ids := make([]vault.ChunkID, 320_000)
	for i := range ids {
		ids[i] = randomID()
	}
	for night := range slices.Chunk(ids, len(ids)/2) {
		put(b, s, night)
		require.NoError(b, s.flush(1))
	}
	ways := map[string]func(txn, op, []byte, visitor) error{"singly": txn.visitSingly, "pass": txn.visitInOnePass}
	for _, oneIn := range []int{16, 64} {
		for name, way := range ways {
			b.Run(fmt.Sprint(oneIn, "/", name), func(b *testing.B) {
				rows := encodeRows(ids[:len(ids)/oneIn])
				for b.Loop() {
					require.NoError(b, s.view(func(t txn) error {
						return way(t, opLookup, rows, func(_ txn, _ int, _ []byte, e entry) entry { return e })
					}))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(ids)/oneIn), "ns/entry")
			})
		}
	}
}
