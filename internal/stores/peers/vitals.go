package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// vitalsGap is the least time between two readings of a node's vitals.
	vitalsGap = 200 * time.Millisecond
	// maxCommitMarks bounds the readings that are kept while the replica is behind.
	maxCommitMarks = 256
)

// vitals is what a node tells of itself when it is probed. A node can answer at once, and still hold every backup up.
type vitals struct {
	load   atomic.Uint32 // the thousandths of a processor that it has lately used
	behind atomic.Int64  // a time.Duration: the age of the oldest committed entry that its replica lacks

	taken atomic.Pointer[time.Time]
	mu    sync.Mutex // guards what follows
	used  time.Duration
	marks []commitMark // that the replica has yet to reach, the oldest first
}

type commitMark struct {
	index uint64
	at    time.Time
}

// takeVitals is called with every incoming call, so an idle node pays nothing.
func (p *Peers) takeVitals() {
	v := &p.vitals
	last := v.taken.Load()
	if last != nil && time.Since(*last) < vitalsGap || !v.mu.TryLock() {
		return
	}
	defer v.mu.Unlock()
	now, used := time.Now(), p.slowness.ProcessorTime()
	if !v.taken.CompareAndSwap(last, &now) {
		return
	}
	if last != nil {
		v.load.Store(uint32(1000 * float64(used-v.used) / float64(now.Sub(*last))))
	}
	v.used = used
	p.watchHost()
	behind := v.noteReplica(now, p.slowness.Replica)
	if behind > leastBehind && !p.Demoted() && p.lagRation.allows(behind) {
		p.askCellToWatch()
	}
}

func (v *vitals) noteReplica(now time.Time, progress func() (applied, committed uint64)) (behind time.Duration) {
	applied, committed := progress()
	v.marks = slices.DeleteFunc(v.marks, func(m commitMark) bool { return m.index <= applied || m.index > committed })
	if committed > applied && len(v.marks) < maxCommitMarks {
		v.marks = append(v.marks, commitMark{committed, now})
	}
	if len(v.marks) > 0 {
		behind = now.Sub(v.marks[0].at)
	}
	v.behind.Store(int64(behind))
	return behind
}
