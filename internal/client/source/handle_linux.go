package source

import (
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source/btrfs"
)

const (
	noAccessTime = unix.O_NOATIME
	errNoXattr   = unix.ENODATA
	pipeBytes    = 1 << 20
)

// shortPath names something in h, however deep h lies.
func (h handle) shortPath(name, _ string) string {
	return "/proc/self/fd/" + strconv.Itoa(int(h)) + "/" + name
}

// madeByKernel reports whether a folder in h is a mount of /proc, /sys or their like.
func (h handle) madeByKernel(name string) bool {
	dir, err := h.openat(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return false
	}
	defer dir.Close()
	var fs unix.Statfs_t
	if unix.Fstatfs(int(dir), &fs) != nil {
		return false
	}
	switch uint32(fs.Type) {
	case unix.PROC_SUPER_MAGIC, unix.SYSFS_MAGIC, unix.CGROUP_SUPER_MAGIC, unix.CGROUP2_SUPER_MAGIC,
		unix.DEVPTS_SUPER_MAGIC, unix.DEBUGFS_MAGIC, unix.TRACEFS_MAGIC, unix.SECURITYFS_MAGIC:
		return true
	}
	return false
}

// born returns when something in h was made, or zero if that is not recorded.
func (h handle) born(name string) (time.Time, error) {
	var st unix.Statx_t
	err := check(func() error { return unix.Statx(int(h), name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &st) })
	if err != nil || st.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, err
	}
	return time.Unix(st.Btime.Sec, int64(st.Btime.Nsec)), nil
}

// subvolumeMade returns when the btrfs subvolume or snapshot at a name in h was made, or zero. A snapshot's files have their originals' births.
func (h handle) subvolumeMade(name string) time.Time {
	dir, err := h.openat(name, unix.O_DIRECTORY|unix.O_NOFOLLOW)
	if err != nil {
		return time.Time{}
	}
	defer dir.Close()
	sub, err := btrfs.Describe(int(dir))
	if err != nil {
		return time.Time{}
	}
	return sub.Made
}

// The kernel's FS_ENCRYPT_FL and FS_PROJINHERIT_FL.
const encryptedFlag, projectFlag = 0x800, 0x20000000

// refusesRenames reports whether a folder has a key or a project quota, so that a move into it may have to copy.
func (h handle) refusesRenames() bool {
	flags, err := unix.IoctlGetUint32(int(h), unix.FS_IOC_GETFLAGS)
	return err == nil && flags&(encryptedFlag|projectFlag) != 0
}

// WidenPipe lets a pipe's writer run further ahead of its reader, where the system allows it.
func WidenPipe(pipe syscall.Conn) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeBytes) })
	}
}
