package dev

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late a node's timers may fire, as in the systemd unit. Whenever a Go process
// wakes, the runtime's monitor thread takes dozens of naps of 20 µs, and slack makes fewer of those.
const timerSlack = 2 * time.Millisecond

// startNode starts a node with slack timers.
func startNode(command *exec.Cmd) error {
	started := make(chan error)
	go func() {
		// The child inherits the slack from this thread, which ends with the goroutine.
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // a kernel that refuses only leaves the node slower
		started <- command.Start()
	}()
	return <-started
}
