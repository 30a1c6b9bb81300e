package lsm

import (
	"crypto/sha256"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestALargeStoreOfHashesSparesTheDiskBeforeItsSurveyAndAfterAPrefetch(t *testing.T) {
	const keys = 20_000
	hash := func(n int) []byte { return new(sha256.Sum256(numbered(n)))[:] }
	open := func(fs vfs.FS) *Store {
		c := large(fs)
		c.Hashes = true
		store, err := Open(c)
		require.NoError(t, err)
		return store
	}
	disk := vfs.NewMem()
	store := open(disk)
	save(t, store, func(w rsm.Writer) {
		for n := range keys {
			w.Set(hash(n), numbered(n))
		}
	})
	save(t, store, func(w rsm.Writer) { w.Delete(hash(0)) })
	require.NoError(t, store.Close())

	var reads atomic.Int64
	held, reached, resume := heldBack(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			reads.Add(1)
		}
		return nil
	})))
	store = open(held)
	<-reached
	v := store.Acquire()
	reads.Store(0)
	for n := range 1000 {
		require.Nil(t, v.Get(hash(keys+n)))
	}
	require.Less(t, reads.Load(), int64(50))
	require.Nil(t, v.Get(hash(0)))
	require.Equal(t, numbered(1), v.Get(hash(1)))
	v.Release()
	resume()
	awaitSurvey(store)

	store.Prefetch(func(yield func([]byte) bool) {
		for n := 1; n < 200 && yield(hash(n)); n++ {
		}
	})
	reads.Store(0)
	v = store.Acquire()
	for n := 1; n < 200; n++ {
		require.Equal(t, numbered(n), v.Get(hash(n)))
	}
	require.Zero(t, reads.Load())
	v.Release()
	save(t, store, func(w rsm.Writer) { w.Delete(hash(1)) })
	v = store.Acquire()
	require.Nil(t, v.Get(hash(1)))
	v.Release()
	require.NoError(t, store.Close())
}
