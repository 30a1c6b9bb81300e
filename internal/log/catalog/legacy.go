package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Below level 4 the log held a backup against its whole series. Its entries must replay as they did, and its records stay.

// filesBeforeAtLevel3 returns how many files an empty backup is taken to have lost. If its series' last one is empty too,
// that one's filters may be the cause, so it goes by the last with its own filters.
func filesBeforeAtLevel3(r rsm.Reader, source string, b *Backup) uint64 {
	series := OfSeries(source, b.Series)
	files, last := PrecedentIn(r, series).GetFiles(), LastIn(r, series)
	if files > 0 || last == nil {
		return files
	}
	before := func(later *Backup) *Backup { return LastBefore(r, OfSeries(later.Source, later.Series), later) }
	fuller := fullerAlong(r, before, last, b.Filters, false)
	at := slices.IndexFunc(fuller, func(earlier *Backup) bool { return slices.Equal(earlier.Filters, b.Filters) })
	if at < 0 {
		return 0
	}
	var next *Backup
	for later := last; later != nil && later.ID() != fuller[at].ID(); later = before(later) {
		next = later
	}
	if next.Files > 0 {
		return 0
	}
	return fuller[at].Files
}

// usualAtLevel3 returns the usual change of a backup that followed one with further filters. Release 0.7.0 noted it apart.
func (b *Backup) usualAtLevel3() shares {
	own := b.Churn.Wider
	return shares{max(own.UsualBytes, own.BetweenBytes), max(own.UsualFiles, own.BetweenFiles)}
}

// listedChurn repeats the cut of an alarm where a client of 0.7.0 looks for it, to choose the last normal backup.
func (b *Backup) listedChurn() *api.Churn {
	if !b.Churn.GetUnusual() || b.Place == nil {
		return b.Churn
	}
	listed := b.Churn.CloneVT()
	listed.Wider = &api.Churn{Since: b.Place.ComparedWith}
	return listed
}
