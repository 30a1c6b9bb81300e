package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

var errHungUp = errors.New("the terminal was lost, which may have cut standard input short: put the command after --, and run the backup under nohup")

// feederPoll is how often a pipeline that ignores hang-ups is looked at again. A program that it starts may not.
const feederPoll = 200 * time.Millisecond

// hangUpWatch is a pipe that fails once a hang-up may have killed what writes to it. Its end would then pass for the data's (R17).
type hangUpWatch struct {
	*os.File
	hungUp chan os.Signal
	// fragile says that one of the writers' job was seen not to ignore a hang-up.
	fragile atomic.Bool
	// byTerminal says that the writers' hang-up would not reach this process, as under timeout(1). The loss of the terminal then stands for it.
	byTerminal bool
}

// watchInput returns nil unless standard input is a pipe or a socket. It must be called before the process catches SIGHUP.
func (a *app) watchInput() *hangUpWatch {
	file, ok := a.stdin.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return nil
	}
	job := feedingJob()
	w := &hangUpWatch{File: file, hungUp: make(chan os.Signal, 1), byTerminal: job.apart && hasTerminal()}
	w.fragile.Store(!job.outlivesHangUp(signal.Ignored(syscall.SIGHUP)))
	signal.Notify(w.hungUp, syscall.SIGHUP)
	go func() {
		for time.Sleep(feederPoll); !w.fragile.Load() && len(w.hungUp) == 0 && job.group != ""; time.Sleep(feederPoll) {
			w.fragile.Store(!job.outlivesHangUp(true) && len(w.hungUp) == 0)
		}
	}()
	return w
}

// job is the process group of what writes to standard input.
type job struct {
	group string
	apart bool // it is not this process's
}

func (w *hangUpWatch) Read(into []byte) (int, error) {
	n, err := w.File.Read(into)
	ended := errors.Is(err, io.EOF)
	if ended {
		awaitSignals()
	}
	if w.fragile.Load() && (len(w.hungUp) > 0 || ended && w.byTerminal && !hasTerminal()) {
		return 0, errHungUp
	}
	return n, err
}

func hasTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		_ = terminal.Close()
	}
	return err == nil
}
