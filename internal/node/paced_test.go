package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/yield"
)

func TestOnlyCompactionsRestAndOnlyOnABusyNode(t *testing.T) {
	const work = 10 * time.Millisecond
	for name, c := range map[string]struct {
		category    vfs.DiskWriteCategory
		busy, rests bool
	}{
		"a compaction under load": {compaction, true, true},
		"an idle compaction":      {compaction, false, false},
		"the log under load":      {vfs.WriteCategoryUnspecified, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			clients := yield.NewMeter()
			load, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for c.busy && retry.Sleep(load, time.Millisecond) {
					clients.Served()
				}
			}()
			time.Sleep(time.Second)
			file, err := paceCompactions(vfs.NewMem(), clients).Create("table", c.category)
			require.NoError(t, err)
			began := time.Now()
			time.Sleep(work)
			_, err = file.Write(make([]byte, stepBytes))
			require.NoError(t, err)
			require.Equal(t, c.rests, time.Since(began) > work, name)
		})
	}
}

type categories struct {
	vfs.FS
	seen chan vfs.DiskWriteCategory
}

func (c categories) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.seen <- category
	return c.FS.Create(name, category)
}

func TestPebbleStillCallsItsCompactionsSo(t *testing.T) {
	fs := categories{vfs.NewMem(), make(chan vfs.DiskWriteCategory, 100)}
	db, err := pebble.Open("db", &pebble.Options{FS: fs})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, db.Set([]byte("a"), nil, nil))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Compact(t.Context(), []byte("a"), []byte("b"), false))
	require.NoError(t, db.Close())
	close(fs.seen)
	var seen []vfs.DiskWriteCategory
	for category := range fs.seen {
		seen = append(seen, category)
	}
	require.Contains(t, seen, compaction)
}
