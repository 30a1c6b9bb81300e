// Package disktest is a disk in memory that can be copied at any moment as a power cut would leave it.
// Only tests import it.
package disktest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is Pebble's crashable file system. Three of that one's calls take its read lock twice, and
// would wait for ever if a CrashClone came in between. Here it comes before or after them.
type Disk struct {
	*vfs.MemFS
	cloning sync.RWMutex
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what was synced, and as much of the rest as config says.
func (d *Disk) CrashClone(config vfs.CrashCloneCfg) *Disk {
	d.cloning.Lock()
	defer d.cloning.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(config)}
}

// Link implements vfs.FS.
func (d *Disk) Link(oldname, newname string) error {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Link(oldname, newname)
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.Lock(name)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.cloning.RLock()
	defer d.cloning.RUnlock()
	return d.MemFS.ReuseForWrite(oldname, newname, category)
}
