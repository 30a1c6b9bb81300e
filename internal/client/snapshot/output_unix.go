//go:build linux || darwin

package snapshot

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const roomWaitMillis = 100

// writeWithoutWaiting waits for room, asks allowed, writes what fits, and so on.
// It leaves the file's flags alone: other processes share them.
func writeWithoutWaiting(file *os.File, data []byte, allowed func() error) (done int, err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) {
		write, release := impatientWriter(int(fd))
		defer release()
		for err == nil && done < len(data) {
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, roomWaitMillis)
			if err = allowed(); err != nil || ready <= 0 {
				continue
			}
			n, failed := write(data[done:])
			if errors.Is(failed, unix.EAGAIN) {
				continue
			} else if failed != nil { // this says what is wrong, or writes what surely fits
				if err = allowed(); err != nil {
					return
				}
				n, err = file.Write(data[done:min(len(data), done+sureRoom)])
			}
			done += n
		}
	})
	return done, cmp.Or(err, closed)
}
