//go:build linux || darwin

package snapshot

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const roomWaitMillis = 100

// withoutBlocking leaves the file's flags alone: other processes share them.
func withoutBlocking(file *os.File) (wait func() bool, write func([]byte) (int, error)) {
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, file.Write // which says what is wrong with it
	}
	wait = func() (ready bool) {
		return raw.Control(func(fd uintptr) {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, roomWaitMillis)
			ready = n > 0
		}) != nil || ready
	}
	write = func(data []byte) (n int, err error) {
		closed := raw.Control(func(fd uintptr) { n, err = writeWhatFits(int(fd), data) })
		switch {
		case closed == nil && err == nil:
			return n, nil
		case errors.Is(err, unix.EAGAIN):
			return 0, nil
		}
		return file.Write(data[:min(len(data), sureRoom)])
	}
	return wait, write
}
