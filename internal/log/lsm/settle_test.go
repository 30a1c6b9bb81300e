package lsm

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestAnIdleStoreOfHashesMergesWhatARushLeftAndNoTrifles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := large(vfs.NewMem())
		c.Hashes, c.KeepsFilter = true, func() bool { return true }
		store, err := Open(c)
		require.NoError(t, err)
		defer store.Close()
		next := 0
		add := func(w rsm.Writer, keys int) {
			for end := next + keys; next < end; next++ {
				w.Set(new(sha256.Sum256(numbered(next)))[:], numbered(next))
			}
		}
		unmerged := func() int64 {
			time.Sleep(3 * tablesQuiet)
			synctest.Wait()
			return store.db.Metrics().Levels[0].TablesCount
		}
		for range 3 {
			save(t, store, func(w rsm.Writer) { add(w, 2000) })
		}
		w := store.Begin()
		add(w, 1)
		w.Publish()
		require.Positive(t, unmerged(), "the rush goes on")
		save(t, store, func(w rsm.Writer) { add(w, 1) })
		require.Zero(t, unmerged())
		save(t, store, func(w rsm.Writer) { add(w, 100) })
		require.Positive(t, unmerged())
	})
}
