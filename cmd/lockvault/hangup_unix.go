//go:build unix

package main

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"
)

var errHungUp = errors.New("a hang-up may have cut the data short: to outlive the terminal, start the whole job with setsid")

// watchHangUps returns the check for the end of a stream, which fails if this process has had a hang-up (R17).
// Neither nohup nor an exit status excuses one: a writer may heed it all the same, and a shell may hide its child's death.
func watchHangUps() (check func() error, stop func()) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	return func() error {
		awaitSignals()
		if len(hangUps) > 0 {
			return errHungUp
		}
		return nil
	}, func() { signal.Stop(hangUps) }
}

// awaitSignals returns once the signals that have been sent to this process have reached their channels.
// The one that ends a pipe's writer may otherwise come after the end of the pipe.
func awaitSignals() {
	marker := make(chan os.Signal, 1)
	signal.Notify(marker, syscall.SIGWINCH) // the system hands out lower numbers first
	defer signal.Stop(marker)               // which waits for those that are on their way
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		select {
		case <-marker:
		case <-time.After(time.Second): // it is blocked
		}
	}
	awaitHandlers() // another thread may have taken the earlier signal, and have lost its core before it passed that on
}
