package dev

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// crowdedSlack is how late a crowded node's timers may fire. Whenever a Go process wakes, the
// runtime's monitor thread takes dozens of naps of 20 µs, and the slack makes one or two of those.
const crowdedSlack = 2 * time.Millisecond

// startCrowded starts a node that shares a core with many others, so that it costs fewer switches
// between them. It has slack timers, and does not take the core from the node that wakes it.
func startCrowded(command *exec.Cmd) error {
	started := make(chan error)
	go func() {
		// The child inherits both settings from this thread, which ends with the goroutine.
		runtime.LockOSThread()
		// A kernel that refuses either only leaves the node slower.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(crowdedSlack), 0, 0, 0)
		if policy, err := unix.SchedGetAttr(0, 0); err == nil && policy.Policy == unix.SCHED_NORMAL {
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: policy.Nice}, 0)
		}
		started <- command.Start()
	}()
	return <-started
}
