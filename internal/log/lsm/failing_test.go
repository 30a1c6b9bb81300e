package lsm

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// A disk that loses power first fails its calls, while the node still runs. Pebble panics at some such errors.
func TestADiskThatFailsAtAnyCallCausesNoPanicAndLosesNoSavedState(t *testing.T) {
	calls := failAndCutPower(t, 0, 0)
	var all errgroup.Group
	all.SetLimit(32)
	for first := range calls {
		for _, count := range []int64{1, math.MaxInt32} {
			all.Go(func() error { failAndCutPower(t, first+1, count); return nil })
		}
	}
	_ = all.Wait()
}

var bothEnds = [][]byte{[]byte("a"), []byte("z")}

// failAndCutPower uses a store as the index does, on a disk that fails count calls from the first on. It returns how many were made.
func failAndCutPower(t *testing.T, first, count int64) int64 {
	var calls atomic.Int64
	var saved atomic.Uint64
	disk, ended := disktest.New(), make(chan struct{})
	end := sync.OnceFunc(func() { close(ended) })
	config := Config{FS: disk, Dir: "/store", Logger: slog.New(slog.DiscardHandler), Hashes: true}
	assert.NoError(t, disk.MkdirAll(config.Dir, folderMode))
	assert.NoError(t, folder.Sync(disk, "/"))

	failing := config
	failing.OnError, failing.OnFailure = func(error) {}, func(error) { end() }
	failing.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if n := calls.Add(1); n >= first && n < first+count {
			return syscall.EIO
		}
		return nil
	}))
	go func() {
		defer end()
		for range 2 { // the second run starts another manifest
			if s, err := Open(failing); err == nil {
				saveAndCompact(s, &saved)
			}
		}
	}()
	<-ended

	atLeast, name := saved.Load(), fmt.Sprintf("%d failures from call %d", count, first)
	config.FS = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * int(first%2), RNG: rand.New(rand.NewPCG(1, 1))})
	s, err := Open(config)
	if assert.NoError(t, err, name) {
		v := s.Acquire()
		assert.GreaterOrEqual(t, v.Index, atLeast, name)
		for _, key := range bothEnds {
			if v.Index > 0 {
				assert.Equal(t, fmt.Sprint(v.Index), string(v.Get(key)), name)
			}
		}
		v.Release()
		assert.NoError(t, s.Close(), name)
	}
	return calls.Load()
}

// saveAndCompact goes on after each error, and closes the store.
func saveAndCompact(s *Store, saved *atomic.Uint64) {
	var writer sync.Mutex
	for range 3 {
		w := s.Begin()
		w.Index++
		index := w.Index
		for _, key := range bothEnds {
			w.Set(key, fmt.Append(nil, index))
		}
		w.Publish()
		if s.Save(&writer) == nil {
			saved.Store(index)
		}
		v := s.Acquire()
		_ = v.Each(nil, nil, func(_, _ []byte) bool { return true })
		v.Release()
	}
	_, _ = s.Compact(), s.Close()
}
