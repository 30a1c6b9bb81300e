package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"syscall"
)

var errHungUp = errors.New("the terminal was lost, which may have cut standard input short: put the command after --, or run the whole pipeline under nohup")

// fragileInput returns standard input if a hang-up may kill what writes to it. Its end would then pass for the data's (R17).
// It must be called before the process catches SIGHUP.
func (a *app) fragileInput() *os.File {
	file, ok := a.stdin.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 || jobOutlivesHangUp() {
		return nil
	}
	return file
}

// hangUpWatch is a pipe that fails once a hang-up has come.
type hangUpWatch struct {
	*os.File
	hungUp chan os.Signal
}

func watchForHangUp(pipe *os.File) hangUpWatch {
	w := hangUpWatch{pipe, make(chan os.Signal, 1)}
	signal.Notify(w.hungUp, syscall.SIGHUP)
	return w
}

func (w hangUpWatch) Read(into []byte) (int, error) {
	n, err := w.File.Read(into)
	if errors.Is(err, io.EOF) {
		awaitSignals()
	}
	if len(w.hungUp) > 0 {
		return 0, errHungUp
	}
	return n, err
}
