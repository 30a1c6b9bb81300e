package cell

import (
	"time"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// diskWatch compares a leader's disk with the majority's, tick by tick.
type diskWatch struct {
	// An entry that the leader's disk lacks, and for how many ticks.
	unwritten      uint64
	unwrittenTicks int
	// The commit index at the last tick, and for how many it has stood while entries waited.
	commit     uint64
	stuckTicks int
	// The longest such stand while the disk lacked this entry, and the one before. The entry's own commit
	// would not do: a disk that is behind gets to an entry late, when the majority may be all but done.
	longest, longestBefore int
	// How many ticks the entry's commit took. Under load the commit index moves whenever any one disk is done.
	commitTicks int
}

// lags takes the log's last index, its commit index, and the last on the leader's disk.
func (w *diskWatch) lags(last, commit, written uint64) bool {
	if w.unwrittenTicks++; w.unwritten <= written {
		w.unwritten, w.unwrittenTicks, w.longest, w.longestBefore, w.commitTicks = last, 0, 0, w.longest, 0
	}
	if w.stuckTicks++; commit == last || commit != w.commit {
		w.commit, w.stuckTicks = commit, 0
	}
	if commit < w.unwritten {
		w.commitTicks++
	}
	w.longest = max(w.longest, w.stuckTicks)
	usual := time.Duration(max(w.commitTicks-1, w.longest-1, w.longestBefore-1, 0)) * busyTick // the first tick only saw the entry
	return time.Duration(w.unwrittenTicks-giveUpTicks)*busyTick > site.Allowance(usual, 0)
}
