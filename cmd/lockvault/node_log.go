package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	queuedLines = 4096
	// flushPatience is how long a node that is ending waits for the reader of its log.
	flushPatience = time.Second
)

// outliveLog keeps the reader of a node's log from ending the node, or holding it up.
func (a *app) outliveLog() {
	outliveReaders()
	a.stderr = newLogQueue(a.stderr)
}

func (a *app) flushLog() {
	if queue, ok := a.stderr.(*logQueue); ok {
		queue.flush()
	}
}

// logQueue never waits and never fails. It drops the lines that come while it is full, and says so.
type logQueue struct {
	to      io.Writer
	steps   chan func()
	dropped atomic.Bool
}

func newLogQueue(to io.Writer) *logQueue {
	q := &logQueue{to: to, steps: make(chan func(), queuedLines)}
	go func() {
		for step := range q.steps {
			step()
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	own := bytes.Clone(line)
	if q.dropped.Swap(false) {
		own = append([]byte(linesMissing), line...)
	}
	select {
	case q.steps <- func() { _, _ = q.to.Write(own) }:
	default:
		q.dropped.Store(true)
	}
	return len(line), nil
}

func (q *logQueue) flush() {
	written, late := make(chan struct{}), time.After(flushPatience)
	select {
	case q.steps <- func() { close(written) }:
		select {
		case <-written:
		case <-late:
		}
	case <-late:
	}
}
