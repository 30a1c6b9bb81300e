package pace

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	latenessTick = 50 * time.Millisecond
	// A reading lasts latenessMemory. callsPerReading within that time start one, so a quiet node takes none.
	latenessMemory  = 2 * time.Second
	callsPerReading = 64
	// That many calls within rushSpan, rushReadings times in a row, are a rush.
	rushSpan     = 500 * time.Millisecond
	rushReadings = 4
)

// Lateness measures how long this process waits for a processor. Time that it spent so is no evidence
// against another: the answer may be here, and unread.
type Lateness struct {
	calls   atomic.Uint32
	counted atomic.Pointer[time.Time] // when calls last reached a multiple of callsPerReading
	brisk   atomic.Int64              // how often in a row that took under rushSpan
	rushed  atomic.Pointer[time.Time] // when there was last a rush

	mu      sync.Mutex
	until   time.Time // when the reading ends
	due     time.Time // its next tick; zero between readings
	worst   time.Duration
	worstAt time.Time
}

// Woke is for a timer that judges another's silence. It returns how late the timer is. It also lets the
// goroutines that are ready run first: one that a timer wakes goes ahead of them, and so is on time in a busy process.
func (l *Lateness) Woke(due time.Time) time.Duration {
	late := time.Since(due)
	runtime.Gosched()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.note(time.Now(), due)
	return late
}

// NoteCall counts an incoming call.
func (l *Lateness) NoteCall() {
	if l.calls.Add(1)%callsPerReading != 0 {
		return
	}
	now := time.Now()
	last := l.counted.Swap(&now)
	if last == nil || now.Sub(*last) < latenessMemory {
		l.Worst()
	}
	if last == nil || now.Sub(*last) >= rushSpan {
		l.brisk.Store(0)
	} else if l.brisk.Add(1) >= rushReadings {
		l.rushed.Store(&now)
	}
}

// InRush reports whether calls have lately come thick and fast.
func (l *Lateness) InRush() bool {
	last := l.rushed.Load()
	return last != nil && time.Since(*last) < latenessMemory
}

// Worst returns the longest wait lately, and keeps measuring for a while.
func (l *Lateness) Worst() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.until = now.Add(latenessMemory); l.due.IsZero() {
		l.due = now
		go l.tick()
	}
	l.note(now, l.due)
	return l.worst
}

// Noted is Worst without the measuring, so it may know only what Woke has seen.
func (l *Lateness) Noted() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.worst
}

func (l *Lateness) note(now, due time.Time) {
	if late := max(now.Sub(due), 0); late >= l.worst || now.Sub(l.worstAt) > latenessMemory {
		l.worst, l.worstAt = late, now
	}
}

func (l *Lateness) tick() {
	runtime.Gosched() // a timer jumps the queue that calls wait in
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.note(now, l.due); now.After(l.until) {
		l.due = time.Time{}
		return
	}
	l.due = now.Add(latenessTick)
	time.AfterFunc(latenessTick, l.tick)
}
