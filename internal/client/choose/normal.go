package choose

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
)

// alarms is what a source's unusual and doubtful backups say of the others (R30). Its numbers are places in the source's listing.
//
// An alarm counts for the whole source. Its cut is the backup that it was compared with, and anything later may be bad.
// The first cut counts, and not the last: the nights after an attack look quiet, and putting the files back raises an alarm of its own.
type alarms struct {
	backups []*Listing
	lines   *Lines
	// cut is the earliest cut of an alarm, or the last place if there is none. doubtCut is the same with the doubts.
	cut, doubtCut int
	// first is the first alarm or doubt, or the end of the listing.
	first int
	// doubt is the doubtful backup with the earliest cut, or nil.
	doubt *Listing
	// admits has the last word on whether a backup may be chosen.
	admits func(*Listing) (bool, error)
}

// alarmsAmong passes over the alarms and doubts from before since.
func alarmsAmong(backups []*Listing, lines *Lines, since time.Time) alarms {
	a := alarms{backups: backups, lines: lines, cut: len(backups) - 1, doubtCut: len(backups) - 1, first: len(backups)}
	a.admits = func(*Listing) (bool, error) { return true, nil }
	met := map[int64]bool{} // the alarms' dates
	for i, l := range backups {
		if !l.Alarmed.IsZero() && !l.Alarmed.Before(since) && (l.Unusual || !met[milliOf(l.Alarmed)]) {
			met[milliOf(l.Alarmed)] = true
			a.cut, a.first = min(a.cut, a.cutOfAlarm(i)), min(a.first, i)
		}
		if l.Doubtful && !l.Created.Before(since) {
			if cut := a.cutOf(i); cut < a.doubtCut {
				a.doubt, a.doubtCut = l, cut
			}
			a.first = min(a.first, i)
		}
	}
	a.doubtCut = min(a.doubtCut, a.cut)
	return a
}

// cutOfAlarm is cutOf for the first backup that tells of an alarm. The unusual one itself may have been erased.
func (a alarms) cutOfAlarm(i int) int {
	l := a.backups[i]
	if l.Unusual {
		return a.cutOf(i)
	}
	return a.lastBefore(i, func(b *Listing) bool { return b.sameButForName(l) && !b.Created.After(l.Alarmed) }, madeBy(l.Alarmed))
}

// cutOf returns the place of the backup that one was compared with, or -1. If that has gone, it may have been
// unusual itself, so the last of the line before it is taken.
// A record below level 4 does not name it, so the last of its line that had read as much is taken.
func (a alarms) cutOf(i int) int {
	l := a.backups[i]
	if date := cmp.Or(dateOf(l.place.GetComparedWith()), l.replacedSince); !date.IsZero() {
		isCut := func(b *Listing) bool { return b.Created.Equal(date) }
		return a.lastBefore(i, isCut, func(b *Listing) bool { return b.sameButForName(l) && !b.Created.After(date) }, madeBy(date))
	}
	isAsFull := func(b *Listing) bool {
		return b.SameSeries(l) && b.omits.Within(l.omits) && l.Created.Sub(b.Created) <= policy.AlarmWindow
	}
	return a.lastBefore(i, func(b *Listing) bool { return b.sameButForName(l) && isAsFull(b) }, l.sameButForName, isAsFull, l.SameSeries, madeBy(l.Created))
}

func madeBy(date time.Time) func(*Listing) bool {
	return func(b *Listing) bool { return !b.Created.After(date) }
}

// lastBefore returns the last place before end whose backup passes the first test. If none does it tries the next test, and at last returns -1.
func (a alarms) lastBefore(end int, tests ...func(*Listing) bool) int {
	for _, passes := range tests {
		for i, b := range slices.Backward(a.backups[:end]) {
			if passes(b) {
				return i
			}
		}
	}
	return -1
}

// lastWhole returns a job's last whole backup up to a place, or nil. It looks in the job's line, then in those that were
// edited into it, and at last in the others that its name has had, as a dump does whose file is named after the time.
func (a alarms) lastWhole(own *Line, upTo int) (*Listing, error) {
	for line := own; line != nil; line = a.donorOf(line, own) {
		if l, err := a.lastIn(upTo, func(of *Line) bool { return of == line }); l != nil || err != nil {
			return l, err
		}
	}
	return a.lastIn(upTo, func(of *Line) bool { return own.Job != "" && of.Job == own.Job && own.replaces(of) })
}

func (a alarms) lastIn(upTo int, wanted func(*Line) bool) (*Listing, error) {
	for _, l := range slices.Backward(a.backups[:upTo+1]) {
		if !l.Whole() || !wanted(a.lines.Of(l)) {
			continue
		}
		if admitted, err := a.admits(l); err != nil {
			return nil, err
		} else if admitted {
			return l, nil
		}
	}
	return nil, nil
}

// donorOf returns the line that a job had before another, or nil. That is the one with which the other's first backup was
// compared, or else the last that had all of it, or else the last that is known to share files with it.
// It is never one with another name, nor one of other paths that has gone on running.
func (a alarms) donorOf(line, own *Line) *Line {
	first := a.backups[line.first]
	mayBeSameJob := func(b *Listing) bool {
		other := a.lines.Of(b)
		return other.first < line.first && !namesDiffer(other.Job, cmp.Or(own.Job, line.Job)) &&
			(b.hasSamePaths(first) || other.last < line.first) && line.isRecordedToOverlap(b)
	}
	isDonor := func(b *Listing) bool {
		return first.place.GetPrevious() == 0 && milliOf(b.Created) == first.place.GetComparedWith() && mayBeSameJob(b)
	}
	hasAll := func(b *Listing) bool { return b.hasAllOf(first) && mayBeSameJob(b) }
	// One of other paths may exclude just the folder that the two have in common.
	sharesFiles := func(b *Listing) bool {
		return (b.SameSeries(first) || b.filters().Within(first.filters())) && mayBeSameJob(b)
	}
	if i := a.lastBefore(line.first, isDonor, hasAll, sharesFiles); i >= 0 {
		return a.lines.Of(a.backups[i])
	}
	return nil
}

// choose returns a line's last normal backup, which comes before every alarm and every doubt, and a later one that also came
// before the first alarm, if there is one. It fails as Invalid if the answer depends on whether a doubtful backup is sound.
func (a alarms) choose(line *Line) (normal, later *Listing, err error) {
	if normal, err = a.lastWhole(line, a.doubtCut); err != nil {
		return nil, nil, err
	}
	if ifSound, err := a.lastWhole(line, a.cut); err != nil {
		return nil, nil, err
	} else if ifSound != normal {
		return nil, nil, &DoubtError{Doubtful: a.doubt, Before: normal, After: ifSound}
	}
	if later, _ = a.lastWhole(line, a.first-1); later == normal { // it is only for a note
		later = nil
	}
	return normal, later, nil
}

// LastNormalOf returns the last normal backup of l's job among one source's backups, which come oldest first and include l.
// That comes before every alarm and every doubt from since on. It is nil if none is left.
func LastNormalOf(l *Listing, backups []*Listing, since time.Time) *Listing {
	lines := LinesOf(backups)
	a := alarmsAmong(backups, lines, since)
	normal, _ := a.lastWhole(lines.Of(l), a.doubtCut) // only a filter can fail
	return normal
}
