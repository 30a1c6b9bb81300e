package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// BenchmarkStoredChunks reads entries that only the disk has, as cleanup does to drop them.
func BenchmarkStoredChunks(b *testing.B) {
	dir := b.TempDir()
	s, _, err := openStore(vfs.Default, dir, quiet, nil)
	require.NoError(b, err)
	defer func() { require.NoError(b, s.close(false)) }()
	ids := make([]vault.ChunkID, 400_000)
	for night := range slices.Chunk(ids, len(ids)/4) {
		for i := range night {
			night[i] = randomID()
		}
		put(b, s, night)
		require.NoError(b, s.flush(1))
	}
	for _, size := range []int{8, 1000} {
		for _, way := range []string{"singly", "cursor"} {
			b.Run(fmt.Sprintf("%d/%s", size, way), func(b *testing.B) {
				for done := 0; done < b.N; done += size {
					rows := encodeRows(ids[done%len(ids):][:size])
					require.NoError(b, s.view(func(t txn) error {
						find := t.cursor.Find
						if way == "singly" {
							find = t.version.Find
						}
						for _, i := range inKeyOrder(rows, idBytes) {
							if value, err := find(rows[i*idBytes:][:idBytes]); value == nil {
								b.Fatal("an entry is missing: ", err)
							}
						}
						return nil
					}))
				}
			})
		}
	}
}
