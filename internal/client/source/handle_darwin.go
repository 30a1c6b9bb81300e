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

func (h handle) born(name string) (time.Time, error) {
	var st unix.Stat_t
	if err := check(func() error { return unix.Fstatat(int(h), name, &st, unix.AT_SYMLINK_NOFOLLOW) }); err != nil || st.Btim.Sec <= 0 {
		return time.Time{}, err
	}
	return time.Unix(st.Btim.Unix()), nil
}

// WidenPipe does nothing on this system.
func WidenPipe(syscall.Conn) {}
