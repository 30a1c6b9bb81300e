// Package folder makes names durable. A file that was created, renamed or removed
// stays so after a power cut only once its folder has been synced.
package folder

import (
	"errors"
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"
)

// Sync makes a folder's entries durable.
func Sync[F File](disk Disk[F], dir string) error {
	if runtime.GOOS == "windows" { // it cannot sync a folder
		return nil
	}
	opened, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// Make makes a private folder if need be, and syncs those above it, which may be as new.
func Make[F File](disk Disk[F], dir string) error {
	err := disk.MkdirAll(dir, 0o700)
	if err != nil {
		return err
	}
	for parent := filepath.Dir(dir); err == nil && parent != dir; dir, parent = parent, filepath.Dir(parent) {
		err = Sync(disk, parent)
	}
	// A folder that this user may not open, or that cannot be written, was not made by it.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
