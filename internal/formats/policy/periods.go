package policy

import (
	"slices"
	"time"
)

// Each day, week, month and year that a tier counts has one backup, which is its first with the fewest flaws (R17).

// setBack is how far dates must fall behind the countdown to show that clocks were wrong. It is well above the countdown's error.
const setBack = time.Hour

// shortest is the least that each tier's periods last, one with another.
var shortest = [Tiers]time.Duration{day, 7 * day, 28 * day, 365 * day}

func (r *Rules) apply(zone *time.Location, backups []Backup, fates []Fate) {
	for i := range fates {
		fates[i].Age = max(fates[i].Age, time.Duration(r.Within))
	}
	for _, read := range readings(backups) {
		for unit, tier := range r.Tiers {
			if tier.GetKeep() > 0 || tier.Locks() {
				tier.apply(unit, zone, read, backups, fates)
			}
		}
	}
}

// apply keeps and locks the first backup of each of the tier's periods, and those for which that cannot stand in.
func (t *Tier) apply(unit int, zone *time.Location, read reading, backups []Backup, fates []Fate) {
	slotOf := func(i int) slot { return slot{read.eras[i], periodOf(read.dateOf(backups[i], zone), unit)} }
	holders := firsts(backups, read, slotOf, Backup.counts)
	beside := companions(backups, holders, read, slotOf)
	if keep := int(t.Keep); keep > 0 {
		// A day less allows for changes of the zone's offset.
		age := time.Duration(min(keep-1, int(maxAge/shortest[unit])))*shortest[unit] - day
		for rank, holder := range holders {
			held := place{kept: rank >= len(holders)-keep, age: age}
			for _, i := range append(beside[holder], holder) {
				fates[i].keepFor(held)
				fates[i].place.add(held)
			}
		}
	}
	if !t.Locks() {
		return
	}
	// One with its own retention is locked if it comes first, but not in place of the period's own.
	for _, i := range slices.Concat(holders, firsts(backups, read, slotOf, Backup.sound)) {
		if !read.locks(backups[i], unit) {
			continue
		}
		fates[i].lock(t)
		for _, companion := range beside[i] {
			if sharesLock(backups, companion, i) {
				fates[companion].lock(t)
			}
		}
	}
}

// reading is one way to see which backup came first in its period. A backup that any reading keeps is kept.
type reading struct {
	eras []int
	// byCommit goes by when parked backups were committed, so that none displaces a backup that had the slot before it.
	byCommit bool
	// byName goes by the dates in the backups' names, and passes over those that have none.
	// After a weekend, the folders of Saturday, Sunday and Monday may all be saved on Monday.
	byName bool
}

func (r reading) sees(b Backup) bool { return !r.byName || b.NamedDay != 0 }

func (r reading) dateOf(b Backup, zone *time.Location) time.Time {
	if r.byName {
		return unixEpoch.AddDate(0, 0, int(b.NamedDay))
	}
	return b.Created.In(zone)
}

// locks reports whether a period's first backup by this reading is locked. A nightly job that names its dump after
// yesterday has one locked in each week, month and year anyway, and a second lock could not be undone.
func (r reading) locks(b Backup, unit int) bool {
	runsRarely := !b.Previous.IsZero() && b.Created.Sub(b.Previous) > 2*dateSlack
	return !r.byName || unit == Daily || runsRarely
}

// prefers reports whether a backup takes a slot from an earlier one.
func (r reading) prefers(b, holder Backup) bool {
	return b.flaws() < holder.flaws() || r.byCommit && b.overtook(holder)
}

// slot is one period of one era.
type slot struct {
	era    int
	period [2]int
}

func readings(backups []Backup) (all []reading) {
	anyUnparked := slices.ContainsFunc(backups, func(b Backup) bool { return !b.Unparked.IsZero() || !b.Imported.IsZero() })
	anyDated := slices.ContainsFunc(backups, func(b Backup) bool { return b.NamedDay != 0 })
	for _, eras := range divisions(backups) {
		all = append(all, reading{eras: eras})
		if anyUnparked {
			all = append(all, reading{eras: eras, byCommit: true})
		}
		if anyDated {
			all = append(all, reading{eras: eras, byName: true})
		}
	}
	return all
}

// committed returns the date from which Counted counts.
func (b Backup) committed() time.Time {
	if b.Unparked.IsZero() {
		return b.Created
	}
	return b.Unparked
}

// overtook reports whether b was committed before an older backup, and has no more flaws than that.
func (b Backup) overtook(older Backup) bool {
	if !older.Imported.IsZero() {
		return !b.Imported.IsZero() && b.Imported.Before(older.Imported) && b.flaws() <= older.flaws()
	}
	return !older.Unparked.IsZero() && b.committed().Before(older.Unparked) && b.flaws() <= older.flaws()
}

// divisions returns each way to divide the backups into eras, across which no period runs. The first has one era. If the dates have
// ever fallen behind the countdown, the clocks were set back or had been ahead. A second then begins an era at each such place, so
// that a period whose dates came twice keeps a backup from both times.
func divisions(backups []Backup) [][]int {
	one, many, era := make([]int, len(backups)), make([]int, len(backups)), 0
	var latest time.Time // of the era's backups' estimates of today's date
	for i, b := range backups {
		today := b.committed().Add(b.Counted)
		if latest.Sub(today) > setBack {
			era, latest = era+1, today
		} else if today.After(latest) {
			latest = today
		}
		many[i] = era
	}
	if era == 0 {
		return [][]int{one}
	}
	return [][]int{one, many}
}

// firsts returns each period's first backup among those with the fewest flaws, in the
// order of their commits. So a backup with a date in the future ages like any other.
func firsts(backups []Backup, read reading, slotOf func(int) slot, eligible func(Backup) bool) (holders []int) {
	places := map[slot]int{}
	for i, b := range backups {
		if !eligible(b) || !read.sees(b) {
			continue
		}
		period := slotOf(i)
		if at, seen := places[period]; !seen {
			places[period], holders = len(holders), append(holders, i)
		} else if read.prefers(b, backups[holders[at]]) {
			holders[at] = i
		}
	}
	slices.Sort(holders)
	return holders
}

func periodOf(date time.Time, unit int) [2]int {
	switch unit {
	case Daily:
		return [2]int{date.Year(), date.YearDay()}
	case Weekly:
		year, week := date.ISOWeek()
		return [2]int{year, week}
	case Monthly:
		return [2]int{date.Year(), int(date.Month())}
	default:
		return [2]int{date.Year()}
	}
}
