package policy

import "slices"

// AlarmWindow is how long after an unusual backup the last normal one is kept (R30).
const AlarmWindow = 30 * day

// spareNormal keeps the last normal backup before each run of unusual ones, and the last with no flaw too, for AlarmWindow.
// The run's first stays until then too, since nothing else shows why.
func spareNormal(backups []Backup, fates []Fate) {
	var last []int
	shown := false
	for i, b := range backups {
		switch {
		case b.Unusual && !shown:
			for _, at := range append(slices.Clip(last), i) {
				earlier := backups[at]
				fates[at].Age = max(fates[at].Age, AlarmWindow+max(b.Created.Sub(earlier.Created), earlier.Counted-b.Counted, 0))
			}
			shown = b.counts()
		case !b.Unusual && b.counts():
			if len(last) > 0 && !shown && b.Alarmed.After(backups[last[len(last)-1]].Created) { // the unusual one has gone
				for _, at := range append(slices.Clip(last), i) {
					fates[at].Age = max(fates[at].Age, AlarmWindow+b.Alarmed.Sub(backups[at].Created))
				}
			}
			shown = false
			last = append(slices.DeleteFunc(last, func(at int) bool { return b.Supersedes(backups[at]) }), i)
		}
	}
}
