package lsm

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Each flush adds to the end of two large tables, and changes an old key of each and some counters.
// A file that overlaps none goes straight to the last level, where nothing rewrites it.
func TestTablesThatOnlyGrowStayOutOfCompactions(t *testing.T) {
	for _, fromSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("fromSnapshot=", fromSnapshot), func(t *testing.T) {
			config := config(vfs.NewMem())
			config.FlushBytes = 1 << 30
			store, err := Open(config)
			require.NoError(t, err)
			defer func() { require.NoError(t, store.Close()) }()
			if fromSnapshot {
				stage, err := store.Stage()
				require.NoError(t, err)
				require.NoError(t, stage.Install(Point{Index: 1}))
			}
			const flushes = 5
			for flush := range flushes {
				w := store.Begin()
				w.Index++
				for _, table := range []string{"cb", "cd"} {
					w.Set([]byte(table+" 0 000000"), []byte("locked"))
					for n := range ownFileKeys {
						w.Set(fmt.Appendf(nil, "%s %d %06d", table, flush, n), []byte("backup"))
					}
				}
				w.Set([]byte("ca count"), fmt.Append(nil, flush))
				w.Set([]byte("cz count"), fmt.Append(nil, flush))
				w.Commit(0)
				require.True(t, store.lockDisk())
				store.startFlush()
				require.True(t, store.lockDisk())
				<-store.disk
			}
			levels, err := store.db.SSTables()
			require.NoError(t, err)
			var settled []string
			for _, file := range levels[len(levels)-1] {
				settled = append(settled, string(file.Smallest.UserKey[1:]))
			}
			for flush := range flushes {
				require.Subset(t, settled, []string{fmt.Sprintf("cb %d 000000", flush), fmt.Sprintf("cd %d 000000", flush)})
			}
		})
	}
}

// A flush's few changes to other tables must not tie a large table into their compaction.
func TestNoFlushedFileSpansALargeOneThatItLeavesAlone(t *testing.T) {
	config := config(vfs.NewMem())
	config.FlushBytes = 1 << 30
	store, err := Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	flush := func(value []byte, keys ...string) {
		w := store.Begin()
		for _, key := range keys {
			w.Set([]byte(key), value)
		}
		w.Commit(0)
		store.Flush()
		require.True(t, store.lockDisk())
		<-store.disk
	}
	var backups []string
	for n := range ownFileKeys {
		backups = append(backups, fmt.Sprint("cb", n))
	}
	flush(make([]byte, spannedBytes/ownFileKeys), backups...)
	flush([]byte("count"), "ca", "cm", "cz")

	levels, err := store.db.SSTables()
	require.NoError(t, err)
	var spanning int
	for _, file := range slices.Concat(levels...) {
		if string(file.Smallest.UserKey) <= "\x01cb5" && "\x01cb5" <= string(file.Largest.UserKey) {
			spanning++
		}
	}
	require.Equal(t, 1, spanning)
}
