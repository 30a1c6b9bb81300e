package snapshot

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// sureRoom is PIPE_BUF: what a pipe that has any room takes without a wait.
const sureRoom = 4096

// The major numbers of pseudo-terminals, as a program sees them. Other devices may be another one when they are opened again.
const firstTerminalMajor, lastTerminalMajor = 136, 143

// impatientWriter returns a write that takes only what fits. A pipe or a terminal is opened again for that, with flags
// of its own. If it is another user's, the write fails for a terminal and a named pipe, and before Linux 6.4 for any pipe.
func impatientWriter(fd int) (write func([]byte) (int, error), release func()) {
	var st unix.Stat_t
	_ = unix.Fstat(fd, &st) // then it is neither
	kind, major := st.Mode&unix.S_IFMT, unix.Major(st.Rdev)
	flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if flags&unix.O_ACCMODE != unix.O_RDONLY && (kind == unix.S_IFIFO || kind == unix.S_IFCHR && major >= firstTerminalMajor && major <= lastTerminalMajor) {
		if own, err := unix.Open("/proc/self/fd/"+strconv.Itoa(fd), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_CLOEXEC, 0); err == nil {
			return func(data []byte) (int, error) { return unix.Write(own, data) }, func() { _ = unix.Close(own) }
		}
	}
	return func(data []byte) (int, error) { return unix.Pwritev2(fd, [][]byte{data}, -1, unix.RWF_NOWAIT) }, func() {}
}
