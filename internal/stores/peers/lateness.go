package peers

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	latenessTick = 50 * time.Millisecond
	// A reading lasts latenessMemory. One call in callsPerReading starts one, so an idle node takes almost none.
	latenessMemory  = 2 * time.Second
	callsPerReading = 64
)

// lateness measures how long this process waits for a processor. A node that is late because it
// has much to do is not demoted: its clients would only make another node late.
type lateness struct {
	calls atomic.Uint32

	mu      sync.Mutex
	until   time.Time // when the reading ends
	due     time.Time // its next tick; zero between readings
	worst   time.Duration
	worstAt time.Time
}

func (l *lateness) noteCall() {
	if l.calls.Add(1)%callsPerReading == 0 {
		l.read()
	}
}

// read returns the longest wait lately, and keeps measuring for a while.
func (l *lateness) read() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.until = now.Add(latenessMemory); l.due.IsZero() {
		l.due = now
		go l.tick()
	}
	l.note(now)
	return l.worst
}

func (l *lateness) note(now time.Time) {
	if late := max(now.Sub(l.due), 0); late >= l.worst || now.Sub(l.worstAt) > latenessMemory {
		l.worst, l.worstAt = late, now
	}
}

func (l *lateness) tick() {
	runtime.Gosched() // a timer jumps the queue that calls wait in
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.note(now); now.After(l.until) {
		l.due = time.Time{}
		return
	}
	l.due = now.Add(latenessTick)
	time.AfterFunc(latenessTick, l.tick)
}
