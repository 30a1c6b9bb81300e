package restore

import (
	"strconv"

	"golang.org/x/sys/unix"
)

func (h handle) stat(name string) (status, error) {
	var found unix.Statx_t
	err := uninterrupted(func() error {
		return unix.Statx(h.fd, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &found)
	})
	return status{
		isDir: found.Mode&unix.S_IFMT == unix.S_IFDIR, mounted: found.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0,
		mode: uint32(found.Mode) &^ unix.S_IFMT, uid: found.Uid, gid: found.Gid, device: unix.Mkdev(found.Dev_major, found.Dev_minor),
	}, err
}

func (h handle) mknod(name string, mode uint32, device int) error {
	return unix.Mknodat(h.fd, name, mode, device)
}

// pathTo names an entry for the calls that take no folder's handle.
func (h handle) pathTo(name string) string { return "/proc/self/fd/" + strconv.Itoa(h.fd) + "/" + name }

// syncAll makes all that is on the handle's file system durable.
func (h handle) syncAll() error { return unix.Syncfs(h.fd) }

// writeBack starts the disk on a stretch, or with no length on all, without waiting. The later sync reports any failure.
func (h handle) writeBack(offset, length int64) {
	_ = unix.SyncFileRange(h.fd, offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
