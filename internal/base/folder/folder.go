// Package folder makes names durable. A file that was created, renamed or removed
// stays so after a power cut only once its folder has been synced.
package folder

import (
	"errors"
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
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
// They are synced side by side, since a node makes eight folders as it starts and a busy disk takes long over each sync.
func Make[F File](disk Disk[F], dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var above errgroup.Group
	for parent := filepath.Dir(dir); parent != dir; dir, parent = parent, filepath.Dir(parent) {
		above.Go(func() error { return syncIfOwn(disk, parent) })
	}
	return above.Wait()
}

// syncIfOwn passes over a folder that this user may not open, or that cannot be written. It has made nothing there.
func syncIfOwn[F File](disk Disk[F], dir string) error {
	err := Sync(disk, dir)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
