package main

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/daemon"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// outputPatience is how long a backup waits for the reader of its notes.
const outputPatience = 5 * time.Second

// outliveOutput keeps a closed pipe, a reader that has stopped or a lost terminal from ending or holding up a backup.
func (a *app) outliveOutput() {
	daemon.OutliveReaders()
	if human.IsTerminal(a.stderr) {
		return
	}
	notes := &lossyWriter{to: a.stderr, patience: outputPatience}
	if sameFile(a.stdout, a.stderr) {
		a.stdout = notes
	}
	a.stderr = notes
}

func sameFile(a, b io.Writer) bool {
	var infos [2]os.FileInfo
	for i, w := range []io.Writer{a, b} {
		if file, ok := w.(*os.File); ok {
			infos[i], _ = file.Stat() // SameFile says no to nil
		}
	}
	// Windows tells nothing of a pipe, so SameFile takes any two for one.
	return os.SameFile(infos[0], infos[1]) && (runtime.GOOS != "windows" || infos[0].Mode().IsRegular())
}

// lossyWriter never fails. Once a write has been stuck for too long, it drops those that come until that one is through.
type lossyWriter struct {
	to       io.Writer
	patience time.Duration

	mu      sync.Mutex
	stuck   chan struct{} // closed when that write ends
	dropped bool
}

func (w *lossyWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stuck != nil {
		select {
		case <-w.stuck:
		default:
			w.dropped = true
			return len(text), nil
		}
	}
	own, done := slices.Clone(text), make(chan struct{})
	if w.dropped {
		own = append([]byte(daemon.LinesMissing), text...)
	}
	go func() {
		defer close(done)
		_, _ = w.to.Write(own)
	}()
	w.stuck, w.dropped = nil, false
	select {
	case <-done:
	case <-time.After(w.patience):
		w.stuck = done
	}
	return len(text), nil
}
