package dev

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// How late a node's timers may fire. Whenever a Go process wakes, the runtime's monitor thread
// takes dozens of naps of 20 µs, and slack makes fewer of those. The systemd unit sets the first.
const (
	timerSlack   = 300 * time.Microsecond
	crowdedSlack = 2 * time.Millisecond
)

// startNode starts a node with slack timers. A crowded one shares a core with many others,
// and does not take it from the node that wakes it.
func startNode(command *exec.Cmd, crowded bool) error {
	started := make(chan error)
	go func() {
		// The child inherits both settings from this thread, which ends with the goroutine.
		runtime.LockOSThread()
		// A kernel that refuses either only leaves the node slower.
		slack := timerSlack
		if policy, err := unix.SchedGetAttr(0, 0); crowded && err == nil && policy.Policy == unix.SCHED_NORMAL {
			slack = crowdedSlack
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: policy.Nice}, 0)
		}
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
		started <- command.Start()
	}()
	return <-started
}
