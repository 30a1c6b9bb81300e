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

func TestReadsInOrderSeeWhatSingleReadsDo(t *testing.T) {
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
				ascending := tx
				ascending.cursor = tx.version.Cursor()
				ascending.cursor.Dense = rapid.Bool().Draw(t, "dense")
				defer ascending.cursor.Close()
				for i, row := range o.inKeyOrder(encodeRows(ids, refs)) {
					old, err := ascending.get(&ids[i])
					require.NoError(t, err)
					single, err := tx.get(&ids[i])
					require.NoError(t, err)
					require.Equal(t, single.append(nil), old.append(nil))
					visits[i]++
					tx.set(&ids[i], old, o.change(old, row, refset.Set{}))
				}
				return nil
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
	for _, oneIn := range []int{16, 64, 1024} {
		rows := encodeRows(ids[:len(ids)/oneIn])
		for _, inOrder := range []bool{false, true} {
			b.Run(fmt.Sprintf("oneIn=%d/inOrder=%t", oneIn, inOrder), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, s.view(func(t txn) error { return readAll(t, rows, inOrder) }))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(ids)/oneIn), "ns/entry")
			})
		}
	}
}

func readAll(t txn, ids []byte, inOrder bool) error {
	rows := opLookup.each(ids)
	if inOrder {
		rows, t.cursor = opLookup.inKeyOrder(ids), t.version.Cursor()
		defer t.cursor.Close()
	}
	for _, id := range rows {
		if _, err := t.get((*vault.ChunkID)(id)); err != nil {
			return err
		}
	}
	return nil
}
