package lsm

import (
	"io/fs"
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestALazyStoreHasNoFilesUntilItIsSaved(t *testing.T) {
	config := Config{FS: vfs.NewMem(), Dir: "/lazy", Logger: slog.New(slog.DiscardHandler), Lazy: true}
	key, value := []byte("aakey"), []byte("value")
	for _, saved := range []bool{false, true} {
		store, err := Open(config)
		require.NoError(t, err)
		before, w := store.Acquire(), store.Begin()
		w.Set(key, value)
		w.Publish()
		_, err = config.FS.Stat(config.Dir)
		require.ErrorIs(t, err, fs.ErrNotExist)
		if saved {
			require.NoError(t, store.Save(new(sync.Mutex)))
		}
		found, err := before.Find(key)
		require.NoError(t, err)
		require.Nil(t, found)
		before.Release()
		require.NoError(t, store.Close())
	}
	store, err := Open(config)
	require.NoError(t, err)
	v := store.Acquire()
	require.Equal(t, value, v.Get(key))
	v.Release()
	require.NoError(t, store.Close())
}
