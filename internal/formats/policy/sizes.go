package policy

import (
	"slices"
)

// A backup's mark says whether it had shrunk from its line's last when it was made. Some sizes were never weighed so:
// that of a backup which brought its date along, of a redacted copy, and of one job against another. Policies weigh those (R17).

// UnderHalf reports whether a size has shrunk from another.
func UnderHalf(size, of uint64) bool { return size < (of+1)/2 }

func (b Backup) hasShrunkFrom(other Backup) bool {
	return UnderHalf(b.Bytes, other.Bytes) && b.Created.Sub(other.Created).Abs() <= ShrinkWindow
}

// withFlawsBySize returns the backups with a mark on each unweighed one that has shrunk from the last full-sized
// backup of its job. A dated one is held against the next too, since it may be the first that is left.
// It returns the same slice if it marks none.
func withFlawsBySize(backups []Backup) []Backup {
	isForeign := func(b Backup) bool { return b.Unweighed || !b.Imported.IsZero() }
	if !slices.ContainsFunc(backups, func(b Backup) bool { return isForeign(b) || b.Redacted }) && !hasSeveralJobs(backups) {
		return backups
	}
	marked := slices.Clone(backups)
	shared, hasFullSized := sharedLines(backups), map[string]bool{}
	for _, b := range backups {
		hasFullSized[b.jobName()] = hasFullSized[b.jobName()] || !b.Shrunk
	}
	before := map[string]Backup{}
	for i, b := range backups {
		job, isShared := b.jobName(), shared[b.lineName()]
		full, known := before[job]
		if isShared && (!hasFullSized[job] || known && !UnderHalf(b.Bytes, full.Bytes)) {
			marked[i].Shrunk = false // its job is just smaller than the other, so the mark says nothing
		}
		// A foreign backup may have come after those that are listed behind it.
		if known && (b.Unweighed || b.Redacted || isShared || isForeign(full)) && b.hasShrunkFrom(full) {
			marked[i].Shrunk = true
		}
		if !marked[i].Shrunk && !b.Emptied {
			before[job] = b
		}
	}
	after := map[string]Backup{}
	for i, b := range slices.Backward(backups) {
		if next, known := after[b.jobName()]; known && b.Unweighed && b.hasShrunkFrom(next) {
			marked[i].Shrunk = true
		} else if !b.Emptied {
			after[b.jobName()] = b
		}
	}
	return marked
}

// sharedLines finds the lines that have backups of several jobs, each of which was weighed against whichever came before it.
func sharedLines(backups []Backup) map[string]bool {
	shared, jobs := map[string]bool{}, map[string]string{}
	for _, b := range backups {
		line := b.lineName()
		if job, known := jobs[line]; known && job != b.Job {
			shared[line] = true
		}
		jobs[line] = b.Job
	}
	return shared
}

// spareBySize keeps and locks what the rules would if the unweighed backups had their marks, and the emptied copies were gone.
// So none of those takes a period from a whole backup.
func (p *Planner) spareBySize(source string, backups []Backup, fates []Fate) {
	marked, differs := withFlawsBySize(backups), false
	var places []int
	for i, b := range marked {
		if b.Emptied {
			fates[i].Locks = nil // its period's next backup gets them
		} else {
			places = append(places, i)
		}
		differs = differs || b.Emptied || b.Shrunk != backups[i].Shrunk
	}
	if !differs {
		return
	}
	for i, weighed := range p.planInOrders(source, pick(marked, places)) {
		fates[places[i]].spare(weighed)
		fates[places[i]].lock(weighed.Locks...)
	}
}

// seesAllOf reports whether b would be as large as an earlier backup of its series, had nothing been lost. A job of
// another name counts only if its excludes differ, since within one line the marks tell.
func (b Backup) seesAllOf(earlier Backup) bool {
	if !b.line().Same(earlier.line()) {
		b.Job = earlier.Job
	}
	return b.covers(earlier)
}

// spareFullSized keeps each job's last full-sized backup for ShrinkWindow, if that job's next one has shrunk, or if
// another job that excludes no more has saved under half as much. That one's own last backup may have been as small.
// The first such backup stays as long, since nothing else shows why.
func spareFullSized(backups []Backup, fates []Fate) {
	lastOf := map[uint32][]int{} // by series
	shown := map[int]bool{}
	for i, b := range backups {
		last := lastOf[b.Series]
		for _, at := range last {
			full := backups[at]
			isOwn := b.sameJob(full)
			showsLoss := isOwn && b.Shrunk || !isOwn && b.seesAllOf(full) && UnderHalf(b.Bytes, full.Bytes)
			if !showsLoss {
				continue
			}
			fates[at].Age = max(fates[at].Age, ShrinkWindow)
			if !shown[at] && b.counts() {
				fates[i].Age, shown[at] = max(fates[i].Age, ShrinkWindow-max(b.Created.Sub(full.Created), 0)), true
			}
		}
		if b.counts() && !b.Shrunk {
			isReplaced := func(at int) bool { return b.sameJob(backups[at]) && b.Supersedes(backups[at]) }
			lastOf[b.Series] = append(slices.DeleteFunc(last, isReplaced), i)
		}
	}
}
