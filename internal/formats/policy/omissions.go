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

// covers reports whether b is not known to leave out more than another backup of its series.
func (b Backup) covers(other Backup) bool {
	return b.Series != other.Series || other.OmitsUnknown || b.Omits.Within(other.Omits)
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
	var only Omissions
	for _, l := range later {
		switch {
		case !l.Supersedes(b):
			continue
		case only == nil:
			only = slices.DeleteFunc(slices.Clone(l.Lacks), func(tag uint32) bool { return slices.Contains(b.Lacks, tag) })
		default:
			only = slices.DeleteFunc(only, func(tag uint32) bool { return !slices.Contains(l.Lacks, tag) })
		}
		if len(only) == 0 {
			return false
		}
	}
	return true
}

// companions returns, for each period's first backup, the others of that period for which it cannot stand in.
func companions(backups []Backup, holders []int, read reading, slotOf func(int) slot) map[int][]int {
	if !slices.ContainsFunc(holders, func(i int) bool { return len(backups[i].Omits) > 0 }) {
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
	for _, other := range backups {
		if other.Series != b.Series {
			continue
		}
		isAlike := slices.Equal(other.Omits, b.Omits)
		if isAlike && !wasAlike {
			turns++
		}
		wasAlike = isAlike
	}
	return turns > 1 || b.covers(backups[holder])
}
