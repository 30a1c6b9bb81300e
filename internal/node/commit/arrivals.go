package commit

import (
	"sync"
	"time"
)

// A rush is many machines that each save once, and gain nothing from an answer that comes a little sooner.
// A few sources that save one backup after another make none, however fast they are: a wait would only slow them.

const (
	// There is a rush if rushSources different sources have come within rushSpan.
	rushSources = 16
	rushSpan    = 2 * time.Second
	// A rush has paused if nobody has come for quietGaps of its mean gaps, or for leastQuiet if that is longer.
	quietGaps  = 4
	leastQuiet = 10 * time.Millisecond
	// A group of enoughMembers has spread its fixed cost thinly, and waits for no more.
	enoughMembers = 64
)

// arrivals tells from the members that have lately joined a queue whether more are about to.
type arrivals struct {
	mu      sync.Mutex
	waiting int
	last    time.Time
	// recent has the last different sources. next is the place of the oldest.
	recent [rushSources]arrival
	next   int
}

type arrival struct {
	source string
	at     time.Time
}

func (a *arrivals) add(source string, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting++
	a.last = now
	for _, earlier := range a.recent {
		if earlier.source == source && now.Sub(earlier.at) < rushSpan {
			return
		}
	}
	a.recent[a.next], a.next = arrival{source, now}, (a.next+1)%rushSources
}

// leave notes members that wait no longer.
func (a *arrivals) leave(count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting -= count
}

// worthWaiting returns how long to wait for company before asking again. It is not positive if the group should leave.
func (a *arrivals) worthWaiting(now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	oldest := a.recent[a.next].at
	if now.Sub(oldest) > rushSpan || a.waiting >= enoughMembers {
		return 0
	}
	gap := a.last.Sub(oldest) / rushSources
	untilQuiet := max(quietGaps*gap, leastQuiet) - now.Sub(a.last)
	untilEnough := max(time.Duration(enoughMembers-a.waiting)*gap/2, time.Millisecond)
	return min(untilQuiet, untilEnough)
}
