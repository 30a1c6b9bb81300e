package policy

import "slices"

// Any job's next backup may raise an alarm, whose cut is then that job's newest backup of today. Say that a dump follows
// the files' backup by a minute each night. Under --daily 1, the only dump that is left would be later than the cut,
// and so not known to be good. A policy with periods therefore leaves each job one backup from before the other jobs' newest (R30).

// spareBeforeOthers comes after the periods have been given their backups. It keeps at most one more of each line.
func spareBeforeOthers(backups []Backup, fates []Fate) {
	lines := map[string][]int{}
	for i, b := range backups {
		if b.counts() && !b.Emptied {
			line := b.lineName()
			lines[line] = append(lines[line], i)
		}
	}
	var cuts []int
	for _, places := range lines {
		if newest := places[len(places)-1]; backups[newest].Counted <= AlarmWindow {
			cuts = append(cuts, newest)
		}
	}
	slices.Sort(cuts)
	for _, places := range lines {
		first, _ := slices.BinarySearch(cuts, places[0]+1)
		if first == len(cuts) || cuts[first] >= places[len(places)-1] {
			continue
		}
		count, _ := slices.BinarySearch(places, cuts[first])
		if !slices.ContainsFunc(places[:count], func(at int) bool { return !fates[at].Expire }) {
			fates[places[count-1]].Age = max(fates[places[count-1]].Age, AlarmWindow)
		}
	}
}

// keepsPeriods reports whether some policy keeps a source's backups by days, weeks, months or years.
func (p *Planner) keepsPeriods(source string) bool {
	return slices.ContainsFunc(p.rules, func(r *Rules) bool {
		return r.Covers(source) && slices.ContainsFunc(r.Tiers, func(t *Tier) bool { return t.GetKeep() > 0 })
	})
}
