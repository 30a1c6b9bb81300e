package keys

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// BenchmarkSlotsAtStart does what a start does with the slots of a million backups in a cell of eight.
func BenchmarkSlotsAtStart(b *testing.B) {
	const count = 750_000
	dir := b.TempDir()
	var raw []byte
	for n := range count {
		raw = (&Slot{Backup: vault.NewBackupID(0, 0, int64(n/10), rand.Uint64()), Secret: 1}).append(raw)
	}
	file, err := vfs.Default.Create(vfs.Default.PathJoin(dir, slotFileName), vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	_, err = file.Write(raw)
	require.NoError(b, err)
	require.NoError(b, file.Close())
	for b.Loop() {
		slots, err := openSlotFile(vfs.Default, dir, nil)
		require.NoError(b, err)
		require.NoError(b, slots.load())
		held, whole := slots.inspect()
		slices.SortFunc(held, func(a, b secretName) int { return compareIDs(a.backup, b.backup) })
		require.True(b, whole && len(held) == count)
		require.NoError(b, slots.close())
	}
}
