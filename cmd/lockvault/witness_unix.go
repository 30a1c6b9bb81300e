//go:build unix

package main

import (
	"io"
	"os/exec"
	"syscall"
)

// witness is an idle cat(1) in a process group, which dies of a hang-up that is sent to the group. It ends with this process.
type witness struct {
	command *exec.Cmd
	to      io.Writer
	from    io.Reader
}

// startWitness returns nil if there is no sh or cat, or the group is gone or in another session. SIGHUP must be caught, not ignored.
func startWitness(group int) *witness {
	cat, err := exec.LookPath("/bin/cat")
	if err != nil {
		return nil
	}
	// Other signals may be the stream's intended end, as in "timeout 1h tcpdump".
	command := exec.Command("/bin/sh", "-c", `trap "" INT QUIT TERM USR1 USR2 ALRM; exec "$0"`, cat) //nolint:noctx,gosec // it ends with its input
	command.Env, command.SysProcAttr = []string{}, &syscall.SysProcAttr{Setpgid: group != syscall.Getpgrp(), Pgid: group}
	to, toErr := command.StdinPipe()
	from, fromErr := command.StdoutPipe()
	if toErr != nil || fromErr != nil || command.Start() != nil {
		return nil
	}
	return &witness{command, to, from}
}

// alive asks for an echo, which a process with a fatal signal on its way cannot give.
func (w *witness) alive() bool {
	line := []byte{'\n'}
	_, err := w.to.Write(line)
	if err == nil {
		_, err = w.from.Read(line)
	}
	if err != nil {
		_ = w.command.Wait() // it has died
	}
	return err == nil
}
