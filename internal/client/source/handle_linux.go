package source

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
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
func (h handle) born(name string) time.Time {
	var st unix.Statx_t
	if unix.Statx(int(h), name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &st) != nil || st.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(st.Btime.Sec, int64(st.Btime.Nsec))
}

// WidenPipe lets a pipe's writer run further ahead of its reader, where the system allows it.
func WidenPipe(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, pipeBytes) })
	}
}
