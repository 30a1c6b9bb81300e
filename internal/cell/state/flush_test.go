package state

import (
	"fmt"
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
