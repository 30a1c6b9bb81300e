package lsm

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	open *atomic.Int64
}

func (c countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return countedFile{file, c.open}, nil
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (c countedFile) Close() error {
	c.open.Add(-1)
	return c.File.Close()
}

func TestOpenFilesLevelOffAsTheStoreAges(t *testing.T) {
	fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
	s, err := Open(config(fs))
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	const flushes = openFiles + 50
	for flush := range uint32(flushes) {
		w := s.Begin()
		for key := range uint32(ownFileKeys) {
			w.Set(binary.BigEndian.AppendUint32([]byte("aa"), flush*ownFileKeys+key), []byte("kept"))
		}
		w.Publish()
		require.NoError(t, s.Save(new(sync.Mutex)))
	}
	require.Greater(t, s.db.Metrics().Total().TablesCount, int64(openFiles))
	v := s.Acquire()
	defer v.Release()
	require.Len(t, pairs(v, nil, nil), flushes*ownFileKeys)
	require.Eventually(t, func() bool { return fs.open.Load() <= openFiles }, time.Minute, time.Millisecond)
}
