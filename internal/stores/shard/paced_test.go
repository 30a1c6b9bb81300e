package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// slowFile takes writes at once, as a page cache does, and spends their time in the next sync.
type slowFile struct {
	vfs.File
	perByte, owed, longest time.Duration
	syncs                  int
}

func (f *slowFile) Write(p []byte) (int, error) {
	f.owed += time.Duration(len(p)) * f.perByte
	return len(p), nil
}

func (f *slowFile) SyncData() error {
	time.Sleep(f.owed)
	f.owed, f.longest, f.syncs = 0, max(f.longest, f.owed), f.syncs+1
	return nil
}

func TestShardsKeepASlowDiskFromTheLogOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(Store)
		writeGroup := func(bytesPerSecond time.Duration) *slowFile {
			file := &slowFile{perByte: time.Second / bytesPerSecond}
			w := &writer{store: store, file: file}
			require.NoError(t, w.write([]put{{raw: make([]byte, 8<<20)}}))
			require.NoError(t, w.syncPaced())
			return file
		}
		require.Less(t, writeGroup(100_000).longest, 3*time.Second)
		writeGroup(100_000_000)
		require.Equal(t, 1, writeGroup(100_000_000).syncs, "a sound disk still gets one sync for a group")
	})
}
