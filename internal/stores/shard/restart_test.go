package shard

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// forgetfulDisk fails syncs as Linux does: what was to be written can still be read, but counts as
// clean, so no later sync writes it. lost is where such bytes start in each file.
type forgetfulDisk struct {
	vfs.FS
	failing *atomic.Bool
	lost    map[string]int64
}

type forgetfulFile struct {
	vfs.File
	disk           forgetfulDisk
	name           string
	synced, length int64
}

func (d forgetfulDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &forgetfulFile{File: file, disk: d, name: name}, err
}

func (d forgetfulDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return &forgetfulFile{File: file, disk: d, name: name}, err
}

func (f *forgetfulFile) Write(data []byte) (int, error) {
	f.length += int64(len(data))
	return f.File.Write(data)
}

func (f *forgetfulFile) WriteAt(data []byte, at int64) (int, error) {
	if from, ok := f.disk.lost[f.name]; ok && at <= from {
		f.length = at + int64(len(data))
	}
	return f.File.WriteAt(data, at)
}

func (f *forgetfulFile) SyncData() error {
	if f.disk.failing.Load() && f.length > f.synced {
		f.disk.lost[f.name] = f.synced
		return syscall.EIO
	}
	if info, err := f.Stat(); err == nil && f.length == info.Size() {
		delete(f.disk.lost, f.name)
	}
	f.synced = f.length
	return f.File.SyncData()
}

// dropCache makes the files read as they are on the disk.
func (d forgetfulDisk) dropCache(t *testing.T) {
	for name, from := range d.lost {
		if _, err := d.Stat(name); err != nil {
			continue
		}
		zeros := make([]byte, int64(len(contents(t, d.FS, name)))-from)
		file, err := d.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(zeros, from)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestACopyWhoseSyncFailedNeverReplacesOneThatIsOnTheDisk(t *testing.T) {
	for _, stillFailing := range []bool{false, true} {
		disk := forgetfulDisk{vfs.NewMem(), new(atomic.Bool), map[string]int64{}}
		s := open(t, disk, testDir)
		key, raw := mustPut(t, s, 0, 100)
		s.retire(nil)
		disk.failing.Store(true)
		require.Error(t, s.Put(t.Context(), raw, 2, true))
		require.NoError(t, s.Close())

		disk.failing.Store(stillFailing)
		s = open(t, disk, testDir)
		disk.failing.Store(false)
		_, err := s.Compact(t.Context(), nil, Squeeze)
		require.NoError(t, err)
		disk.dropCache(t)
		require.Equal(t, raw, read(t, s, key, everySlot))
	}
}

func TestARestartPrefersAShardStoredAgainToOneCutDownEarlier(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk, testDir)
	key, raw := testShard(0, 100)
	require.NoError(t, s.Put(t.Context(), narrowed(raw), 1, false))
	require.NoError(t, s.Put(t.Context(), raw, 2, false))
	require.NoError(t, s.Close())
	require.Equal(t, raw, read(t, open(t, disk, testDir), key, everySlot))
}
