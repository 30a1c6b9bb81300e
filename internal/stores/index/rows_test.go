package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// BenchmarkAnOwner times the rows that change nothing, at an owner that has flushed after each 64,000 entries.
func BenchmarkAnOwner(b *testing.B) {
	const rowsPerCall = 128 // an owner's share of a rebuild's batch, among 64
	newIDs := func(count int) []vault.ChunkID {
		ids := make([]vault.ChunkID, count)
		for i := range ids {
			ids[i] = randomID()
		}
		return ids
	}
	for _, entries := range []int{320_000, 832_000, 3_200_000} {
		node := testnet.New(b.Context(), 1, 1, nil).Nodes[0]
		s, err := New(Config{Peers: node, Server: node, FS: vfs.Default, Dir: b.TempDir(), Clock: &clock.Wall{}, Logger: quiet})
		require.NoError(b, err)
		stored := encodeRows(newIDs(entries), slices.Repeat([]vault.Ref{{Pack: vault.PackID{1}}}, entries))
		for some := range slices.Chunk(stored, 64_000*pairBytes) {
			s.apply(opAdd, some)
			require.NoError(b, s.flush())
		}
		run := func(name string, o op, rows []byte) {
			calls := slices.Collect(slices.Chunk(rows, rowsPerCall*o.rowBytes()))
			b.Run(fmt.Sprintf("entries=%d/%s", entries, name), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					s.apply(o, calls[i%len(calls)])
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowsPerCall), "ns/row")
			})
		}
		run("new", opLookup, encodeRows(newIDs(1<<20)))
		run("refilled", opAdd, stored)
		require.NoError(b, s.Close())
	}
}
