package keys

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A file's flags, as chattr sets them.
const (
	compressFlag = 0x4
	noDumpFlag   = 0x40
	noCopyFlag   = 0x800000
)

// copying lists the file systems that write each change to a new block.
var copying = map[uint32]string{
	unix.BTRFS_SUPER_MAGIC: "btrfs", unix.BCACHEFS_SUPER_MAGIC: "bcachefs", unix.F2FS_SUPER_MAGIC: "F2FS",
	unix.NILFS_SUPER_MAGIC: "NILFS", 0x2fc12fc1: "ZFS",
}

// askInPlace asks for writes in place, and that backup programs leave the file out. It returns what it got.
func askInPlace(file vfs.File) overwriting {
	var system unix.Statfs_t
	fd := int(file.Fd())
	if unix.Fstatfs(fd, &system) != nil {
		return overwriting{} // a simulated disk
	}
	// Not every file system has flags, so only the outcome counts.
	flags, _ := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	if flags |= noDumpFlag; uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		_ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags))
		return overwriting{copiedBy: copying[uint32(system.Type)]}
	}
	_ = unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags&^compressFlag|noCopyFlag))
	if flags, _ = unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS); flags&noCopyFlag != 0 {
		return overwriting{}
	}
	info, err := file.Stat()
	return overwriting{copiedBy: copying[unix.BTRFS_SUPER_MAGIC], untilNew: err == nil && info.Size() > 0}
}
