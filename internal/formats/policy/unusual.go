package policy

import (
	"slices"
	"time"
)

// AlarmWindow is how long after an unusual backup the last normal one is kept (R30).
const AlarmWindow = 30 * day

// Less than this is never unusual, since one edit can replace most of a tiny source.
const (
	LeastFiles = 25
	LeastBytes = 16 << 20
)

// spareNormal keeps the backup before each unusual or suspect one, and the last with no flaw too, for AlarmWindow.
// That one stays until then too, since nothing else shows why. It may itself be the last good one before the next.
func spareNormal(backups []Backup, fates []Fate) {
	var last []int
	for i, b := range backups {
		var lastSeen *Backup
		if len(last) > 0 {
			lastSeen = &backups[last[len(last)-1]]
		}
		if alarm, raised := b.alarmSince(lastSeen); raised {
			window := AlarmWindow - max(b.Created.Sub(alarm), 0)
			for _, at := range slices.Concat(last, b.replaced(backups[:i]), []int{i}) {
				fates[at].Age = max(fates[at].Age, window+b.since(backups[at]))
			}
		}
		if b.counts() {
			last = append(slices.DeleteFunc(last, func(at int) bool { return b.Supersedes(backups[at]) }), i)
		}
	}
}

// replaced returns the places of the earlier backups whose files have come back in b with other contents.
func (b Backup) replaced(earlier []Backup) (places []int) {
	for i := 0; i < len(earlier) && !b.ReplacedSince.IsZero(); i++ {
		if earlier[i].Series == b.Series && earlier[i].Created.Equal(b.ReplacedSince) {
			places = append(places, i)
		}
	}
	return places
}

// alarmSince returns the date of an alarm that b has raised, or that it carries on from a backup which came after
// an earlier one and may have gone. earlier may be nil.
func (b Backup) alarmSince(earlier *Backup) (date time.Time, raised bool) {
	switch {
	case b.Unusual || b.Suspect:
		return b.Created, true
	case earlier == nil || b.Alarmed.IsZero():
		return date, false
	case b.Series == earlier.Series:
		return b.Alarmed, !b.Alarmed.Equal(earlier.Alarmed)
	default:
		return b.Alarmed, b.Alarmed.After(earlier.Created)
	}
}
