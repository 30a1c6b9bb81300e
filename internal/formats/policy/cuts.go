package policy

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// An alarm or a doubt counts for the whole source, since what has encrypted one job's files has likely reached the
// others' too. Its cut is the backup that the unusual one was compared with: nothing after that is known to be good (R30).

// alarm is an alarm or a doubt. Its numbers are places among the source's backups.
type alarm struct {
	date time.Time
	// shownBy is the backup that raised it or, if that has gone, the first that carries it on.
	shownBy int
	// So many of the backups came before it, and so many are no later than its cut.
	before, upToCut int
	// upToDate is upToCut by the cut's date alone. It is greater if the cut has gone, and an earlier backup stands in.
	upToDate int
	// firm is unset for a suspicion that a comparison may yet clear. That must lock nothing.
	firm bool
}

// alarmsAmong returns a source's alarms and doubts, oldest first.
func alarmsAmong(backups []Backup) (alarms []alarm) {
	known := map[int64]bool{}
	for i, b := range backups {
		a := alarm{date: b.Created, shownBy: i, before: i, firm: b.Unusual || b.Doubtful}
		switch {
		case b.Unusual || b.Suspect:
			a.upToCut, a.upToDate = countUpToCut(backups[:i], b)
		case !b.Alarmed.IsZero() && !known[b.Alarmed.UnixMilli()]:
			a.date, a.before, a.firm = b.Alarmed, countUpTo(backups[:i], b.Alarmed), true
			a.upToCut = countUpToPredecessor(backups[:a.before], b)
		default:
			continue
		}
		known[a.date.UnixMilli()] = true
		alarms = append(alarms, a)
	}
	return alarms
}

// countUpToCut returns how many of the earlier backups are no later than the cut of an alarm that b has raised.
// If the cut has gone, it may itself have been unusual, so the one before it in b's line stands in.
// It may also have been good, so the second count goes by its date.
func countUpToCut(earlier []Backup, b Backup) (upToCut, upToDate int) {
	cut := cmp.Or(b.ReplacedSince, b.Cut)
	if cut.IsZero() {
		return countUpToPredecessor(earlier, b), 0
	}
	count := countUpTo(earlier, cut)
	if count > 0 && earlier[count-1].Created.Equal(cut) {
		return count, count
	}
	return cmp.Or(countUpToLast(earlier[:count], func(other Backup) bool { return other.line().Same(b.line()) }), count), count
}

// countUpTo prefers a backup of that very date, since wrong clocks may have given later ones earlier dates.
func countUpTo(backups []Backup, date time.Time) int {
	return cmp.Or(
		countUpToLast(backups, func(b Backup) bool { return b.Created.Equal(date) }),
		countUpToLast(backups, func(b Backup) bool { return b.Created.Before(date) }))
}

// countUpToPredecessor counts up to the last backup of next's line, or else of its series, or else all of them.
func countUpToPredecessor(backups []Backup, next Backup) int {
	return cmp.Or(
		countUpToLast(backups, func(b Backup) bool { return b.line().Same(next.line()) }),
		countUpToLast(backups, func(b Backup) bool { return b.Series == next.Series }),
		len(backups))
}

func countUpToLast(backups []Backup, match func(Backup) bool) int {
	for i := len(backups); i > 0; i-- {
		if match(backups[i-1]) {
			return i
		}
	}
	return 0
}

// lineage says how a source's backups follow one another in their lines.
type lineage struct {
	// line numbers each backup's line.
	line []int
	// successor is the place of the first backup of its line that supersedes it, or a place past the end.
	// It is 0 for a backup that does not count.
	successor []int
}

func lineageOf(backups []Backup) lineage {
	l := lineage{line: make([]int, len(backups)), successor: make([]int, len(backups))}
	numbers, standing := map[string]int{}, map[int][]int{}
	for i, b := range backups {
		name := fmt.Sprint(b.Strand, " ", b.lineName())
		numbers[name] = cmp.Or(numbers[name], len(numbers)+1)
		line := numbers[name]
		if l.line[i] = line; !b.counts() {
			continue
		}
		l.successor[i] = len(backups)
		for _, at := range standing[line] {
			if b.Supersedes(backups[at]) {
				l.successor[at] = i
			}
		}
		standing[line] = append(slices.DeleteFunc(standing[line], func(at int) bool { return l.successor[at] == i }), i)
	}
	return l
}

// lastAmong returns the places of each line's last backup among the first so many, and of those that it cannot stand in for.
func (l lineage) lastAmong(count int) (places []int) {
	for i, successor := range l.successor[:count] {
		if successor >= count {
			places = append(places, i)
		}
	}
	return places
}

// spareCuts keeps each line's last backup up to a cut, and its last before the alarm, for AlarmWindow after the alarm.
// It comes after the periods have been given their backups.
func spareCuts(backups []Backup, fates []Fate) {
	alarms := alarmsAmong(backups)
	if len(alarms) == 0 {
		return
	}
	lines, ofPeriods := lineageOf(backups), slices.Clone(fates)
	for _, a := range alarms {
		shown, good := backups[a.shownBy], lines.lastAmong(a.upToCut)
		window := AlarmWindow - max(shown.Created.Sub(a.date), 0)
		for _, at := range slices.Concat(good, lines.lastAmong(a.upToDate), lines.lastAmong(a.before)) {
			fates[at].Age = max(fates[at].Age, window+shown.since(backups[at]))
		}
		if a.firm {
			a.sharePeriods(backups, lines, good, ofPeriods, fates)
		}
	}
}

// sharePeriods is for the periods whose backups were made after the cut and before the alarm ended, and so may be bad.
// The cut gets such a period's place and locks too, and so does the best good backup of that backup's own line.
func (a alarm) sharePeriods(backups []Backup, lines lineage, good []int, ofPeriods, fates []Fate) {
	best := map[int]int{}
	for _, at := range good {
		if other, known := best[lines.line[at]]; !known || backups[at].flaws() <= backups[other].flaws() {
			best[lines.line[at]] = at
		}
	}
	for i := a.upToCut; i < len(backups); i++ {
		holder, period := backups[i], ofPeriods[i]
		if holder.Created.Sub(a.date) > AlarmWindow || period.place == (place{}) && len(period.Locks) == 0 {
			continue
		}
		var sharers []int
		if a.upToCut > 0 && backups[a.upToCut-1].sound() {
			sharers = append(sharers, a.upToCut-1)
		}
		if at, known := best[lines.line[i]]; known {
			sharers = append(sharers, at)
		}
		for _, at := range sharers {
			fates[at].lock(period.Locks...)
		}
		for _, at := range append(sharers, a.shownBy) { // nothing else would show why the others stay
			fates[at].keepFor(place{kept: period.place.kept, age: period.place.age + holder.since(backups[at])})
		}
	}
}

// since returns how much younger b is than an earlier backup, by date or by countdown.
func (b Backup) since(earlier Backup) time.Duration {
	return max(b.Created.Sub(earlier.Created), earlier.Counted-b.Counted, 0)
}
