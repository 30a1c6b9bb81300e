package shard

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropFromCache is only advice, so a refusal does not matter.
func dropFromCache(file vfs.File, offset, length int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED)
	}
}

// directly has write's calls pass the page cache by. It makes none if the file does not allow that.
func directly(file vfs.File, write func() error) error {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	flags, err := unix.FcntlInt(fd, unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(fd, unix.F_SETFL, flags|unix.O_DIRECT)
	}
	if err != nil {
		return nil //nolint:nilerr // the caller writes what is left
	}
	failed := write()
	_, err = unix.FcntlInt(fd, unix.F_SETFL, flags)
	return cmp.Or(failed, err)
}
