package lsm

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAManifestThatIsCutAnywhereNeverHidesATable(t *testing.T) {
	whole, key := vfs.NewCrashableMem(), []byte("key")
	for run := range 2 { // the second starts a manifest whose first record has the table
		db, err := openPebble("", &pebble.Options{FS: whole, DisableWAL: true})
		require.NoError(t, err)
		if run == 0 {
			require.NoError(t, db.Set(key, key, pebble.NoSync))
			require.NoError(t, db.Flush())
		}
		require.NoError(t, db.Close())
	}
	names, err := whole.List("")
	require.NoError(t, err)
	newest := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	file, err := whole.Open(newest)
	require.NoError(t, err)
	manifest, err := io.ReadAll(file)
	require.NoError(t, err)

	for length := range len(manifest) + 1 {
		cut := whole.CrashClone(vfs.CrashCloneCfg{})
		file, err := cut.Create(newest, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(manifest[:length]))
		require.NoError(t, err)
		db, err := openPebble("", &pebble.Options{FS: cut, DisableWAL: true})
		if err != nil {
			require.Less(t, length, len(manifest), err)
			continue
		}
		levels, err := db.SSTables()
		require.NoError(t, err)
		if _, value, err := db.Get(key); len(slices.Concat(levels...)) > 0 || length == len(manifest) {
			require.NoError(t, err, length)
			require.NoError(t, value.Close())
		}
		require.NoError(t, db.Close())
	}
}
