//go:build unix

package main

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

var errHungUp = errors.New("a hang-up may have cut the data short: to outlive the terminal, start the whole job with setsid")

// watchHangUps returns the check for the end of a stream, which fails if this process has had a hang-up (R17).
// Neither nohup nor an exit status excuses one: a writer may heed it all the same, and a shell may hide its child's death.
func watchHangUps() func() error {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	return func() error {
		awaitSignals()
		if len(hangUps) > 0 {
			return errHungUp
		}
		return nil
	}
}

// groupKeeper leads a command's process group. It dies of a hang-up that reaches the group, and so bears witness to one.
// If the backup ends without a word to it, even by SIGKILL, it ends the group as a signal to the backup's own would have.
const groupKeeper = `trap '' TERM; read -r _ && exit; kill -TERM 0; sleep 1; kill -KILL 0`

// startedUnderNohup is taken before anything has asked for the signal.
var startedUnderNohup = signal.Ignored(syscall.SIGHUP)

// shieldFromHangUps is watchHangUps for a command that has yet to start. Under nohup, the command gets a process
// group that no terminal or shell hangs up, and only a hang-up of that group fails it. That is no help if its input is a pipe or a terminal.
func shieldFromHangUps(command *exec.Cmd, inputMayBeCut bool) (check func() error, _ error) {
	check = watchHangUps() // which also has new processes heed the signal again
	if !startedUnderNohup || inputMayBeCut {
		return check, nil
	}
	keeper := exec.Command("/bin/sh", "-c", groupKeeper) //nolint:noctx // it must outlive a backup that is stopped
	keeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := keeper.StdinPipe()
	if err == nil {
		err = keeper.Start()
	}
	if err != nil {
		return nil, err
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: keeper.Process.Pid}
	return func() error {
		if _, err := lifeline.Write([]byte("\n")); err != nil || keeper.Wait() != nil {
			return errHungUp
		}
		return nil
	}, nil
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
}
