package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// The cell's log shares the disk with the shards, and a disk serves its queue in order. So shards are read and
// written in steps, of which the disk has no more than it finishes in a few seconds. The rest waits here. After a slow
// step, the next also waits for a write to the log that is late. See journal/busy-disks.md.

const (
	// ordinaryGets is how many requests that are not critical reach the disk at once. They keep it busy,
	// and the rest wait here and not in its queue, where a critical one could not pass them.
	ordinaryGets = 8
	// Reads that take under cachedRead each come from memory, or from a disk that needs no deeper queue.
	cachedRead = 500 * time.Microsecond
	// A step of a disk that keeps up takes under slowStep. After a slower one, it gives way for up to longestWay.
	slowStep, longestWay = 100 * time.Millisecond, 5 * time.Second
	// Each step of a write costs a sync, so short ones would take most of a slow disk's time.
	readsQueue, writesQueue = 400 * time.Millisecond, 2 * time.Second
)

var (
	readLimits = pace.WindowLimits{
		Least: 1, First: maxOpenFiles, Rested: maxOpenFiles, Most: ordinaryGets * maxOpenFiles, Queue: readsQueue,
	}
	writeLimits = pace.WindowLimits{
		Least: 64 << 10, First: 512 << 10, Rested: 2 << 20, Most: segmentBytes, Queue: writesQueue,
	}
)

// steps paces one kind of work on the disk.
type steps struct {
	urgent, underWay *pace.UnderWay

	mu     sync.Mutex
	window *pace.Window
	slow   bool // the last step was
}

// step is some work that the disk has been given.
type step struct {
	of     *steps
	amount int64
	began  time.Time
	over   func()
}

// begin starts a step of up to so much work, for one of so many that share the window.
func (q *steps) begin(ctx context.Context, wanted, sharers int64) step {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.slow {
		q.mu.Unlock()
		q.urgent.GiveWay(ctx, slowStep, longestWay)
		q.mu.Lock()
	}
	amount := min(wanted, q.window.Share(sharers))
	if amount < wanted {
		q.window.Limited()
	}
	q.window.Begin(amount)
	return step{q, amount, time.Now(), q.underWay.Begin()}
}

// end takes whether the step's time tells of the disk.
func (s step) end(tells bool) {
	s.over()
	q, took := s.of, time.Since(s.began)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.window.End(s.amount)
	q.slow = took > slowStep
	if tells {
		q.window.Done(s.amount, took)
	}
}

// readQueue lets requests of one priority reach the disk in turn. Its window counts shards.
type readQueue struct {
	steps
	most, running int64
	waiting       []chan struct{}
}

func (s *Store) newReadQueue(most int64) *readQueue {
	return &readQueue{
		most: most, steps: steps{urgent: s.Urgent, underWay: &s.diskReads, window: pace.NewWindow(readLimits)},
	}
}

// readTurn is one request's place at the disk.
type readTurn struct {
	queue *readQueue
	began time.Time
}

// awaitDisk waits until a request may reach the disk. A critical one waits for no ordinary one.
func (s *Store) awaitDisk(ctx context.Context, critical bool) (readTurn, error) {
	q, let := s.ordinary, make(chan struct{})
	if critical {
		q = s.critical
	}
	q.mu.Lock()
	q.waiting = append(q.waiting, let)
	q.admit()
	q.mu.Unlock()
	select {
	case <-let:
		return readTurn{q, time.Now()}, nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if at := slices.Index(q.waiting, let); at >= 0 {
		q.waiting = slices.Delete(q.waiting, at, at+1)
	} else {
		q.running--
		q.admit()
	}
	return readTurn{}, vault.Errorf(vault.Unavailable, "waiting for the disk: %v", context.Cause(ctx))
}

// admit gives the first that wait their turn. The caller holds mu.
func (q *readQueue) admit() {
	for len(q.waiting) > 0 && q.running < q.most {
		if q.running >= q.window.Size() {
			q.window.Limited()
			return
		}
		close(q.waiting[0])
		q.waiting, q.running = q.waiting[1:], q.running+1
	}
}

func (t readTurn) leave() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	t.queue.running--
	t.queue.admit()
}

// read has the first of so many shards read side by side, as many as the disk should be given.
func (t readTurn) read(ctx context.Context, shards int, read func(count int)) {
	q := t.queue
	q.mu.Lock()
	sharers := q.running
	q.mu.Unlock()
	next := q.begin(ctx, int64(min(shards, maxOpenFiles)), sharers)
	defer func() { next.end(time.Since(next.began) > time.Duration(next.amount)*cachedRead) }()
	read(int(next.amount))
}

// isOverdue reports whether the request should answer with what it has, so that those which wait get their turn.
func (t readTurn) isOverdue() bool {
	q := t.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0 && time.Since(t.began) > 2*q.window.Target()
}

// stepWriter appends a known number of bytes to a file, and syncs it between steps. A fast disk needs just one.
type stepWriter struct {
	steps      *steps
	ctx        context.Context
	file       vfs.File
	left, room int64 // of all, and of the step
	step       step
}

func (w *stepWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		if w.room == 0 {
			if err := w.nextStep(); err != nil {
				return written, err
			}
		}
		var n int
		n, err = w.file.Write(data[written:][:min(int64(len(data)-written), w.room)])
		written, w.left, w.room = written+n, w.left-int64(n), w.room-int64(n)
	}
	return written, err
}

func (w *stepWriter) nextStep() error {
	if w.step.of != nil {
		if err := w.end(w.file.SyncData()); err != nil {
			return err
		}
	}
	w.step = w.steps.begin(w.ctx, max(w.left, 1), 1)
	w.room = w.step.amount
	return nil
}

// end ends the step that is under way, if any, with the outcome of its sync.
func (w *stepWriter) end(err error) error {
	if w.step.of != nil {
		w.step.end(err == nil)
	}
	w.step = step{}
	return err
}
