package source

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A write through a memory map moves a file's times only if it finds the page clean.

// mapping says how a file system's pages can be made clean.
type mapping int

const (
	writtenBack mapping = iota
	overlaid            // its pages belong to a file underneath
	inMemory            // they never are clean
)

func (h handle) mapping() mapping {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(h), &fs) // one that cannot tell is none of these
	switch uint32(fs.Type) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return inMemory
	case unix.OVERLAYFS_SUPER_MAGIC:
		return overlaid
	}
	return writtenBack
}

// The kernel's FS_IOC_FIEMAP, FIEMAP_FLAG_SYNC and struct fiemap.
const fiemapRequest, fiemapSync = 0xC020660B, 1

type fiemap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
}

// cleanPages starts to write a file's dirty pages out, so that the next write to any of them moves its times.
// It flushes no disk, and reports false if the file system cannot do it.
func (h handle) cleanPages(how mapping) bool {
	switch how {
	case writtenBack: // a failure is the writer's to hear of, and spoils no reading
		_ = unix.SyncFileRange(int(h), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	case overlaid: // overlayfs passes this call down, but not that one; the file's layer may lack it, as tmpfs does
		request := fiemap{length: 1, flags: fiemapSync}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), fiemapRequest, uintptr(unsafe.Pointer(&request)))
		return errno == 0
	case inMemory:
		return false
	}
	return true
}
