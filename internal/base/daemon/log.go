package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	// queuedBytes matters for a child command, whose output comes in pieces of many lines.
	queuedBytes = 8 << 20
	// flushPatience is how long a program that is ending waits for the reader of its log.
	flushPatience = time.Second
)

// LinesMissing stands for output that was dropped.
const LinesMissing = "lockvault: some lines are missing here, as they were not being read\n"

// Log is a writer that never waits and never fails. It drops the lines that come while it is full, and says so.
type Log struct {
	// Logger writes to this Log.
	Logger *slog.Logger

	to      io.Writer
	steps   chan func()
	queued  atomic.Int64 // bytes
	dropped atomic.Bool
}

func newLog(to io.Writer) *Log {
	l := &Log{to: to, steps: make(chan func(), queuedLines)}
	l.Logger = slog.New(slog.NewTextHandler(l, nil))
	go func() {
		for step := range l.steps {
			step()
		}
	}()
	return l
}

func (l *Log) Write(line []byte) (int, error) {
	own := bytes.Clone(line)
	if l.dropped.Swap(false) {
		own = append([]byte(LinesMissing), line...)
	}
	size := int64(len(own))
	write := func() {
		_, _ = l.to.Write(own)
		l.queued.Add(-size)
	}
	if l.queued.Add(size) <= queuedBytes {
		select {
		case l.steps <- write:
			return len(line), nil
		default:
		}
	}
	l.queued.Add(-size)
	l.dropped.Store(true)
	return len(line), nil
}

// Flush waits a moment for what is queued to be written. A nil Log has nothing queued.
func (l *Log) Flush() {
	if l == nil {
		return
	}
	written, late := make(chan struct{}), time.After(flushPatience)
	select {
	case l.steps <- func() { close(written) }:
		select {
		case <-written:
		case <-late:
		}
	case <-late:
	}
}
