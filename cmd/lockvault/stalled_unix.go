//go:build unix

package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const stalledFor = 3 * time.Second

// endIfStalled follows the first signal. A write that waits for its reader sees no
// context, so once standard output has had no room for a while, this sends the second.
func endIfStalled() {
	for ; ; time.Sleep(stalledFor / 10) {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(unix.Stdout), Events: unix.POLLOUT}}, int(stalledFor.Milliseconds())); n == 0 && err == nil {
			_ = unix.Kill(os.Getpid(), unix.SIGTERM)
		}
	}
}
