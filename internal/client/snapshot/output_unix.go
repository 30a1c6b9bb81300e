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

// writeToSocket asks allowed before each write, none of which waits. Between them it heeds the deadline, and a Close.
func writeToSocket(conn socket, data []byte, allowed func() error) (done int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	ended := raw.Write(func(fd uintptr) bool {
		for err == nil && done < len(data) {
			if err = allowed(); err != nil {
				break
			}
			switch n, failed := unix.Write(int(fd), data[done:]); {
			case errors.Is(failed, unix.EAGAIN):
				return false
			case failed == nil:
				done += n
			case !errors.Is(failed, unix.EINTR):
				err = os.NewSyscallError("write", failed)
			}
		}
		return true
	})
	return done, cmp.Or(err, ended)
}
