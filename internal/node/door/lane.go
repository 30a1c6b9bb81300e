package door

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// Work that has been let in should end within lateAfter, since a group or a pack is given up after 20 s.
	lateAfter = 8 * time.Second
	// A window that has been unused for idleAfter begins afresh.
	idleAfter = time.Minute
)

// limits are a lane's, in bytes.
type limits struct {
	// These bound the window, and first is where it begins.
	least, first, most int
	// held bounds what is inside and what waits, together. One credential gets seven eighths, so that its crowd has nobody else refused.
	held int
	// A call counts for one of the window's parts at most. If there are several, no credential takes the last,
	// so a few calls that are slow for their own reasons hold up nobody else.
	parts int
}

// lane lets a window of bytes in at once. The others wait, and their credentials take turns.
//
// The window goes by the time that work takes inside. It doubles with each round that takes under half of lateAfter and
// fills half of it. After a late round it shrinks in proportion: 8 MiB that took 16 s become 4 MiB.
type lane struct {
	limits

	mu             sync.Mutex
	window         int
	shrunk, used   time.Time
	inside, holds  int // bytes
	calls, waiting int
	lines          map[string]*line
	turns          []*line // those in which somebody waits, the next first
}

// line is one credential's.
type line struct {
	inside, holds int
	waiters       []*waiter
}

type waiter struct {
	bytes   int
	weight  int // what it counts for inside
	let     chan struct{}
	entered time.Time // zero while it waits
}

func (l *lane) init(bounds limits) { l.limits, l.lines = bounds, map[string]*line{} }

// pass runs step in its turn.
func (l *lane) pass(ctx context.Context, credential string, bytes int, step func() error) (err error) {
	w := &waiter{bytes: bytes, let: make(chan struct{})}
	if !l.join(credential, w) {
		return vault.Errorf(vault.Busy, "the node is storing all that it can")
	}
	succeeded := false
	defer func() { l.leave(credential, w, succeeded) }()
	entered := pace.Queue(ctx)
	select {
	case <-w.let:
		entered()
	case <-ctx.Done():
		entered()
		return vault.Errorf(vault.Unavailable, "the call was given up while it waited: %v", context.Cause(ctx))
	}
	err = step()
	succeeded = err == nil
	return err
}

func (l *lane) join(credential string, w *waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.lines[credential]
	if own == nil {
		own = new(line)
	}
	if l.holds+w.bytes > l.held || own.holds+w.bytes > l.held*7/8 {
		return false
	}
	if l.holds == 0 && time.Since(l.used) > idleAfter {
		l.window = l.first
	}
	l.lines[credential] = own
	l.holds, own.holds = l.holds+w.bytes, own.holds+w.bytes
	if own.waiters = append(own.waiters, w); len(own.waiters) == 1 {
		l.turns = append(l.turns, own)
	}
	l.waiting++
	l.letIn()
	return true
}

func (l *lane) letIn() {
	part := l.window / l.parts
	for at := 0; at < len(l.turns); {
		next := l.turns[at]
		w := next.waiters[0]
		if w.weight = min(w.bytes, part); l.parts > 1 && next.inside+w.weight > l.window-part {
			at++
			continue
		}
		if l.inside+w.weight > l.window {
			return
		}
		copy(l.turns[1:], l.turns[:at])
		l.turns, next.waiters = l.turns[1:], next.waiters[1:]
		if len(next.waiters) > 0 {
			l.turns = append(l.turns, next)
		}
		l.inside, next.inside = l.inside+w.weight, next.inside+w.weight
		l.calls, l.waiting, w.entered = l.calls+1, l.waiting-1, time.Now()
		close(w.let)
	}
}

func (l *lane) leave(credential string, w *waiter, succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := l.lines[credential]
	if w.entered.IsZero() {
		l.withdraw(own, w)
	} else {
		l.steer(w, succeeded)
		l.inside, own.inside, l.calls = l.inside-w.weight, own.inside-w.weight, l.calls-1
	}
	l.holds, own.holds, l.used = l.holds-w.bytes, own.holds-w.bytes, time.Now()
	if own.holds == 0 {
		delete(l.lines, credential)
	}
	l.letIn()
}

func (l *lane) withdraw(own *line, w *waiter) {
	l.waiting--
	own.waiters = slices.DeleteFunc(own.waiters, func(other *waiter) bool { return other == w })
	if len(own.waiters) == 0 {
		l.turns = slices.DeleteFunc(l.turns, func(other *line) bool { return other == own })
	}
}

func (l *lane) steer(w *waiter, succeeded bool) {
	switch took := time.Since(w.entered); {
	case w.entered.Before(l.shrunk): // its round has been counted
	case took > lateAfter:
		inTime := float64(min(l.inside, l.window)) * float64(lateAfter) / float64(took)
		l.window, l.shrunk = max(int(inTime), l.least), time.Now()
	case took < lateAfter/2 && succeeded && 2*l.holds > l.window:
		l.window = min(l.window+w.weight, l.most)
	}
}

// count returns how many calls are inside, and how many wait.
func (l *lane) count() (inside, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls, l.waiting
}
