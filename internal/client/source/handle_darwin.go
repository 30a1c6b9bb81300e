package source

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	noAccessTime = 0
	errNoXattr   = unix.ENOATTR
)

func (handle) shortPath(_, osPath string) string { return osPath }
func (handle) madeByKernel(string) bool          { return false }

func (handle) subvolumeMade(string) time.Time { return time.Time{} }
func (handle) refusesRenames() bool           { return false }

func (h handle) born(name string) time.Time {
	var st unix.Stat_t
	if unix.Fstatat(int(h), name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil || st.Btim.Sec <= 0 {
		return time.Time{}
	}
	return time.Unix(st.Btim.Unix())
}

// WidenPipe does nothing on this system.
func WidenPipe(syscall.Conn) {}
