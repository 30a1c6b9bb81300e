package disktest

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Cached is a disk behind a page cache that acts as Linux's does: after a sync has failed, its
// pages count as written. They can still be read, and no later sync stores them.
// It covers files that are written in place and never renamed.
type Cached struct {
	vfs.FS
	// Medium is what a power cut would leave.
	Medium vfs.FS
	// Failing makes syncs fail.
	Failing atomic.Bool

	mu    sync.Mutex
	dirty map[string][]write
}

type write struct {
	data []byte
	at   int64
}

// NewCached returns an empty disk.
func NewCached() *Cached {
	return &Cached{FS: vfs.NewMem(), Medium: vfs.NewMem(), dirty: map[string][]write{}}
}

// OpenReadWrite implements vfs.FS.
func (c *Cached) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return cachedFile{file, c, name}, err
}

type cachedFile struct {
	vfs.File
	disk *Cached
	name string
}

func (f cachedFile) WriteAt(data []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.disk.dirty[f.name] = append(f.disk.dirty[f.name], write{bytes.Clone(data), at})
	return f.File.WriteAt(data, at)
}

func (f cachedFile) Sync() error { return f.SyncData() }

func (f cachedFile) SyncData() error {
	c := f.disk
	c.mu.Lock()
	defer c.mu.Unlock()
	writes := c.dirty[f.name]
	if delete(c.dirty, f.name); c.Failing.Load() {
		return syscall.EIO
	}
	if err := c.Medium.MkdirAll(c.PathDir(f.name), 0o700); err != nil {
		return err
	}
	stored, err := c.Medium.OpenReadWrite(f.name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, w := range writes {
		_, failed := stored.WriteAt(w.data, w.at)
		err = errors.Join(err, failed)
	}
	return errors.Join(err, stored.Close())
}
