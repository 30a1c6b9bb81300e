package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// stopGrace is how long a command has to clean up after itself.
const stopGrace = 2 * time.Second

// Command is a running command's standard output. It ends with io.EOF only if
// the command has exited with status 0 (R17).
type Command struct {
	command *exec.Cmd
	output  *os.File
	exited  chan struct{}
	err     error // set when exited is closed
	stopped chan struct{}
	stop    sync.Once
}

// StartCommand starts a command whose Stdout is not set. Close the result.
func StartCommand(command *exec.Cmd) (*Command, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	WidenPipe(output)
	command.Stdout = input
	// A daemon that it starts, as ssh does, may keep its other streams open.
	command.WaitDelay = cmp.Or(command.WaitDelay, stopGrace)
	err = command.Start()
	_ = input.Close() // the command has its own
	if err != nil {
		_ = output.Close()
		return nil, err
	}
	c := &Command{command: command, output: output, exited: make(chan struct{}), stopped: make(chan struct{})}
	go func() {
		defer close(c.exited)
		if err := command.Wait(); !errors.Is(err, exec.ErrWaitDelay) {
			c.err = err
		}
	}()
	return c, nil
}

func (c *Command) Read(into []byte) (int, error) {
	n, err := c.output.Read(into)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	select {
	case <-c.stopped: // a command may outlive that, if it is another user's
		return n, os.ErrClosed
	case <-c.exited:
	}
	if c.err != nil {
		return n, fmt.Errorf("the command %s failed: %w", c.command.Args[0], c.err)
	}
	return n, err
}

// Close ends a Read that is under way, and stops the command if it is still running.
func (c *Command) Close() { c.stop.Do(c.terminate) }

func (c *Command) terminate() {
	close(c.stopped)
	_ = c.output.Close()
	if c.command.Process.Signal(syscall.SIGTERM) == nil {
		select {
		case <-c.exited:
		case <-time.After(stopGrace):
		}
	}
	_ = c.command.Process.Kill() // fails if it has exited
}
