package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// LastNormal names a source's last normal backup, in place of an ID. See NewestOptions.Normal.
const LastNormal = "last-normal"

// Churn is how a backup differs from the last one of its job, as the servers counted it.
type Churn struct {
	// NewBytes are the bytes of its files that are in chunks which that one lacks. ChangedFiles have some.
	NewBytes, ChangedFiles uint64
}

func churnOf(c *api.Churn) *Churn {
	if c == nil {
		return nil
	}
	return &Churn{NewBytes: c.NewBytes, ChangedFiles: c.ChangedFiles}
}

// Whole reports whether a backup is neither shrunk nor damaged. It may still be incomplete.
func (l *Listing) Whole() bool { return l.ShrunkFrom == 0 && !l.Damaged }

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
}

// alarmsAmong passes over the alarms and doubts from before since.
func alarmsAmong(backups []*Listing, lines *Lines, since time.Time) alarms {
	a := alarms{backups: backups, lines: lines, cut: len(backups) - 1, doubtCut: len(backups) - 1, first: len(backups)}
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
	return a.lastBefore(i, func(b *Listing) bool { return b.SameLine(l) && !b.Created.After(l.Alarmed) }, madeBy(l.Alarmed))
}

// cutOf returns the place of the backup that one was compared with, or -1. If that has gone, it may have been
// unusual itself, so the last of the line before it is taken.
// A record below level 4 does not name it, so the last of its line that had read as much is taken.
func (a alarms) cutOf(i int) int {
	l := a.backups[i]
	if date := cmp.Or(dateOf(l.place.GetComparedWith()), l.replacedSince); !date.IsZero() {
		isCut := func(b *Listing) bool { return b.Created.Equal(date) }
		return a.lastBefore(i, isCut, func(b *Listing) bool { return b.SameLine(l) && !b.Created.After(date) }, madeBy(date))
	}
	isAsFull := func(b *Listing) bool {
		return b.SameSeries(l) && b.omits.Within(l.omits) && l.Created.Sub(b.Created) <= policy.AlarmWindow
	}
	return a.lastBefore(i, func(b *Listing) bool { return b.SameLine(l) && isAsFull(b) }, l.SameLine, isAsFull, l.SameSeries, madeBy(l.Created))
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

// lastWhole returns a line's last whole backup up to a place, or else its donor's, or nil.
func (a alarms) lastWhole(line *Line, upTo int) *Listing {
	for ; line != nil; line = a.donorOf(line) {
		if i := a.lastBefore(upTo+1, func(b *Listing) bool { return b.Whole() && b.SameLine(line.Last) }); i >= 0 {
			return a.backups[i]
		}
	}
	return nil
}

// donorOf returns the line with which another's first backup was compared. If that is not known,
// it returns the last before it whose paths overlap, or nil.
func (a alarms) donorOf(line *Line) *Line {
	first := a.backups[line.first]
	isDonor := func(b *Listing) bool {
		return first.place.GetPrevious() == 0 && milliOf(b.Created) == first.place.GetComparedWith() && line.isRecordedToOverlap(b)
	}
	hasAll := func(b *Listing) bool { return b.hasAllOf(first) }
	if i := a.lastBefore(line.first, isDonor, hasAll, line.isRecordedToOverlap); i >= 0 {
		return a.lines.Of(a.backups[i])
	}
	return nil
}

// normalOf returns a line's last normal backup, or nil. It comes before every alarm and every doubt.
func (a alarms) normalOf(line *Line) *Listing { return a.lastWhole(line, a.doubtCut) }

// choose returns a line's last normal backup, and a later one that also came before the first alarm, if there is one.
// It fails as Invalid if the answer depends on whether a doubtful backup is sound.
func (a alarms) choose(line *Line) (normal, later *Listing, err error) {
	normal = a.normalOf(line)
	if ifSound := a.lastWhole(line, a.cut); ifSound != normal {
		return nil, nil, &DoubtError{Doubtful: a.doubt, Before: normal, After: ifSound}
	}
	if later = a.lastWhole(line, a.first-1); later == normal {
		later = nil
	}
	return normal, later, nil
}

// LastNormalOf returns the last normal backup of l's job among one source's backups, which come oldest first and include l.
// That comes before every alarm and every doubt from since on. It is nil if none is left.
func LastNormalOf(l *Listing, backups []*Listing, since time.Time) *Listing {
	lines := LinesOf(backups)
	return alarmsAmong(backups, lines, since).normalOf(lines.Of(l))
}
