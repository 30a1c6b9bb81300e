package policy

import (
	"slices"
)

// Backups of the same paths need not hold the same files. One job may exclude what another saves, and a share may be
// missing for a night. A backup never stands in for an earlier one that could hold something which it could not (R17).

// Omissions has a tag for each thing that a backup leaves out: a pattern, a switch, or a folder that it could not read.
type Omissions []uint32

// Within reports whether a backup with these omissions could hold all that one with the others could.
func (o Omissions) Within(others Omissions) bool {
	return !slices.ContainsFunc(o, func(tag uint32) bool { return !slices.Contains(others, tag) })
}

// covers reports whether b is not known to leave out more than another backup of its series. Two jobs may save quite
// different things under one path, as when each dumps its database to the same file, so neither covers the other.
func (b Backup) covers(other Backup) bool {
	return b.Series != other.Series || !b.isOfAnotherJob(other) && (other.OmitsUnknown || b.Omits.Within(other.Omits))
}

func (b Backup) isOfAnotherJob(other Backup) bool {
	return b.Job != other.Job && !b.JobUnknown && !other.JobUnknown
}

// spareLastCopies keeps a backup if all that could stand in for it lack the same file, and it does not.
func spareLastCopies(backups []Backup, fates []Fate) {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return len(b.Lacks) > 0 }) {
		return
	}
	for i, b := range backups {
		fates[i].Expire = fates[i].Expire && !b.hasLastCopy(backups[i+1:])
	}
}

func (b Backup) hasLastCopy(later []Backup) bool {
	copies := lastCopies{of: b}
	for _, l := range later {
		if l.Supersedes(b) && copies.reduceBy(l) && len(copies.tags) == 0 {
			return false
		}
	}
	return true
}

// lastCopies finds the files that a backup has whole, and some later ones all lack.
type lastCopies struct {
	of    Backup
	tags  Omissions
	begun bool
}

// reduceBy takes one more of the later backups. It reports whether that is the first, or has a file that the others lack.
func (c *lastCopies) reduceBy(later Backup) bool {
	if !c.begun {
		c.begun = true
		c.tags = slices.DeleteFunc(slices.Clone(later.Lacks), func(tag uint32) bool { return slices.Contains(c.of.Lacks, tag) })
		return true
	}
	before := len(c.tags)
	c.tags = slices.DeleteFunc(c.tags, func(tag uint32) bool { return !slices.Contains(later.Lacks, tag) })
	return len(c.tags) < before
}

// companions returns, for each period's first backup, the others of that period for which it cannot stand in.
func companions(backups []Backup, holders []int, read reading, slotOf func(int) slot) map[int][]int {
	if !slices.ContainsFunc(holders, func(i int) bool { return len(backups[i].Omits) > 0 }) && !hasSeveralJobs(backups) {
		return nil
	}
	kept := map[slot][]int{}
	for i, b := range backups {
		period := slotOf(i)
		standsIn := func(at int) bool { return backups[at].covers(b) && !read.prefers(b, backups[at]) }
		givesWay := func(at int) bool { return b.covers(backups[at]) && read.prefers(b, backups[at]) }
		if b.counts() && !slices.ContainsFunc(kept[period], standsIn) {
			kept[period] = append(slices.DeleteFunc(kept[period], givesWay), i)
		}
	}
	beside := map[int][]int{}
	for _, holder := range holders {
		beside[holder] = slices.DeleteFunc(kept[slotOf(holder)], func(at int) bool { return backups[holder].covers(backups[at]) })
	}
	return beside
}

// sharesLock reports whether a companion is locked like its period's first backup. A lock cannot be undone, and
// patterns that keep changing would have many backups locked. So it must hold more, or its job must take turns with another.
func sharesLock(backups []Backup, companion, holder int) bool {
	b, turns, wasAlike := backups[companion], 0, false
	// Where two jobs differ in their patterns, those tell what each holds. A name alone then gives no lock.
	first, unnamed := backups[holder], b
	if unnamed.JobUnknown = true; !b.line().Same(first.line()) {
		if first.covers(unnamed) {
			return false
		}
		b = unnamed
	}
	for _, other := range backups {
		if other.Series != b.Series {
			continue
		}
		isAlike := slices.Equal(other.Omits, b.Omits) && !other.isOfAnotherJob(b)
		if isAlike && !wasAlike {
			turns++
		}
		wasAlike = isAlike
	}
	return turns > 1 || b.covers(first)
}

func hasSeveralJobs(backups []Backup) bool {
	return slices.ContainsFunc(backups, func(b Backup) bool { return b.Job != backups[0].Job })
}
