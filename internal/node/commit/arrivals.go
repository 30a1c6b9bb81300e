package commit

import (
	"sync"
	"time"
)

// A rush is many machines that each save once, and gain nothing from an answer that comes a little sooner.
// A few sources that save one backup after another make none, however fast they are: a wait would only slow them.
// A rush shows in two ways. Many sources have said Hello and are still reading, or many have lately come, and keep coming.
//
// As a rush begins and ends, few are reading at once. Each of them would make a group of its own, which costs the nodes
// as much as a dozen backups. So a group waits for those too, and the fewer members it holds up, the longer.

const (
	// There is a rush while rushReaders sources are reading. One counts as reading for one or two rushSpans after its Hello.
	rushReaders = 8
	// There is also one if rushSources different sources have come within rushSpan.
	rushSources = 16
	rushSpan    = 2 * time.Second
	// That has paused if nobody has come for quietGaps of its mean gaps, or for leastQuiet if that is longer.
	quietGaps  = 4
	leastQuiet = 10 * time.Millisecond
	// Where rushReaders sources are reading or have lately come, a group waits for each next reader. It does so for
	// stragglerPause at most, and until its members' waits add up to stragglerPatience.
	stragglerPause    = 200 * time.Millisecond
	stragglerPatience = 3 * time.Second
	// A group of enoughMembers has spread its fixed cost thinly, and waits for no more.
	enoughMembers = 64
	// maxReaders bounds the sources that are remembered for each span.
	maxReaders = 1 << 14
)

// arrivals tells whether more members are about to join a queue.
type arrivals struct {
	mu      sync.Mutex
	waiting int
	last    time.Time
	// recent has the last different sources. next is the place of the oldest.
	recent [rushSources]arrival
	next   int
	// reading has the sources that have said Hello since spanBegan, and those of the span before.
	reading   [2]map[string]struct{}
	spanBegan time.Time
}

type arrival struct {
	source string
	at     time.Time
}

// expect notes a source that has begun to read, and reports whether there are rushReaders.
func (a *arrivals) expect(source string, now time.Time) (isRush bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.forgetReaders(now)
	if a.reading[0] == nil {
		a.reading[0] = map[string]struct{}{}
	}
	delete(a.reading[1], source)
	if len(a.reading[0]) < maxReaders {
		a.reading[0][source] = struct{}{}
	}
	return a.readers() >= rushReaders
}

func (a *arrivals) readers() int { return len(a.reading[0]) + len(a.reading[1]) }

// forgetReaders drops those that have taken long. They may have died, or gone on at another node.
func (a *arrivals) forgetReaders(now time.Time) {
	switch age := now.Sub(a.spanBegan); {
	case age >= 2*rushSpan:
		a.spanBegan, a.reading[0], a.reading[1] = now, nil, nil
	case age >= rushSpan:
		a.spanBegan, a.reading[0], a.reading[1] = a.spanBegan.Add(rushSpan), nil, a.reading[0]
	}
}

// forget drops a reader that will not come.
func (a *arrivals) forget(source string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.reading[0], source)
	delete(a.reading[1], source)
}

func (a *arrivals) add(source string, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.waiting++
	a.last = now
	delete(a.reading[0], source)
	delete(a.reading[1], source)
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

// areEnough reports whether those that wait make a group by themselves.
func (a *arrivals) areEnough() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.waiting >= enoughMembers
}

// worthWaiting reports whether the next group should wait for more members.
func (a *arrivals) worthWaiting(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting >= enoughMembers {
		return false
	}
	a.forgetReaders(now)
	readers := a.readers()
	if readers >= rushReaders {
		return true
	}
	quiet := now.Sub(a.last)
	patient := quiet < stragglerPause && quiet*time.Duration(a.waiting) < stragglerPatience
	if patient && readers > 0 && readers+a.finishedLately(now) >= rushReaders {
		return true
	}
	oldest := a.recent[a.next].at
	gap := a.last.Sub(oldest) / rushSources
	return now.Sub(oldest) <= rushSpan && quiet < max(quietGaps*gap, leastQuiet)
}

// finishedLately counts the sources that have come within rushSpan, and are not reading again.
func (a *arrivals) finishedLately(now time.Time) (count int) {
	for _, earlier := range a.recent {
		_, readsNow := a.reading[0][earlier.source]
		_, readBefore := a.reading[1][earlier.source]
		if now.Sub(earlier.at) < rushSpan && !readsNow && !readBefore {
			count++
		}
	}
	return count
}
