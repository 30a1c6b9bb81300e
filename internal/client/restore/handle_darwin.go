package restore

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func (h handle) stat(name string) (status, error) {
	var found, folder unix.Stat_t
	err := uninterrupted(func() error { return unix.Fstatat(h.fd, name, &found, unix.AT_SYMLINK_NOFOLLOW) })
	return status{
		isDir: found.Mode&unix.S_IFMT == unix.S_IFDIR, mounted: unix.Fstat(h.fd, &folder) == nil && folder.Dev != found.Dev,
		mode: uint32(found.Mode) &^ unix.S_IFMT, uid: found.Uid, gid: found.Gid, device: uint64(found.Dev),
	}, err
}

func (h handle) mknod(name string, mode uint32, device int) error {
	if mode&unix.S_IFMT == unix.S_IFIFO {
		return unix.Mkfifo(h.pathTo(name), mode&^unix.S_IFMT)
	}
	return unix.Mknod(h.pathTo(name), mode, device)
}

// pathTo names an entry for the calls that take no folder's handle. They refuse the empty path of a failure.
func (h handle) pathTo(name string) string {
	var folder unix.Stat_t
	if unix.Fstat(h.fd, &folder) != nil {
		return ""
	}
	return fmt.Sprintf("/.vol/%d/%d/%s", folder.Dev, folder.Ino, name)
}

// syncAll makes all that is on the handle's file system durable.
func (h handle) syncAll() error { return unix.Sync() }

func (handle) writeBack(_, _ int64) {}
