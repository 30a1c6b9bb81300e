// Package folder makes names durable. A file that was created, renamed or removed
// stays so after a power cut only once its folder has been synced.
package folder

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes a folder's entries durable.
func Sync(disk vfs.FS, dir string) error {
	opened, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// Make makes a private folder if need be, and syncs those above it, which may be as new.
func Make(disk vfs.FS, dir string) error {
	err := disk.MkdirAll(dir, 0o700)
	if err != nil {
		return err
	}
	for parent := disk.PathDir(dir); err == nil && parent != dir; dir, parent = parent, disk.PathDir(parent) {
		err = Sync(disk, parent)
	}
	// A folder that this user may not open, or that cannot be written, was not made by it.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
