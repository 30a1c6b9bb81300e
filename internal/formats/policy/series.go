package policy

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// A series is the backups of one source that name the same paths, or the same stream and job.
// One machine may save /etc by a timer and two dumps from cron, and none of the three can stand in for another (R17).

// withSeriesApart returns the backups with a new number for each series that shares its own with another.
// Those whose records lack the rest of the tag may be of either, so they keep the old number for themselves.
func withSeriesApart(backups []Backup) []Backup {
	rests, shared, taken := map[uint32][]byte{}, map[uint32]bool{}, map[uint32]bool{0: true}
	for _, b := range backups {
		taken[b.Series] = true
		if len(b.SeriesRest) == 0 {
			continue
		}
		if rest, known := rests[b.Series]; known && !bytes.Equal(rest, b.SeriesRest) {
			shared[b.Series] = true
		}
		rests[b.Series] = b.SeriesRest
	}
	if len(shared) == 0 {
		return backups
	}
	apart, numbers, spare := slices.Clone(backups), map[string]uint32{}, uint32(0)
	for i, b := range backups {
		if !shared[b.Series] || len(b.SeriesRest) == 0 {
			continue
		}
		if numbers[string(b.SeriesRest)] == 0 {
			for taken[spare] {
				spare++
			}
			numbers[string(b.SeriesRest)], taken[spare] = spare, true
		}
		apart[i].Series = numbers[string(b.SeriesRest)]
	}
	return apart
}

// withoutReadSeries returns the backups as their records had them. A series that was read later only keeps backups, and locks
// none: the first of a past period may have expired long ago, and a lock on another cannot be undone.
func withoutReadSeries(backups []Backup) (recorded []Backup, differs bool) {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return b.SeriesWasRead }) {
		return backups, false
	}
	recorded = slices.Clone(backups)
	for i := range recorded {
		if b := &recorded[i]; b.SeriesWasRead {
			b.Series, b.Omits, b.OmitsUnknown = 0, nil, true
		}
	}
	return recorded, true
}

// spareUnidentified expires nothing in a series that may mix several jobs, while a record of it does not name its job.
// Two databases may have been dumped under one name, or one job's alarm may have been hidden by another job.
func spareUnidentified(backups []Backup, fates []Fate) {
	mixed := mayMixJobs(backups)
	for i, b := range backups {
		fates[i].Expire = fates[i].Expire && !mixed[b.Series]
	}
}

// mayMixJobs finds the series of streams, and those with unknown filters or several sets of them, that have an unidentified backup.
func mayMixJobs(backups []Backup) map[uint32]bool {
	unidentified, mixed, lastOf := map[uint32]bool{}, map[uint32]bool{}, map[uint32]Line{}
	for _, b := range backups {
		if !b.counts() {
			continue
		}
		unidentified[b.Series] = unidentified[b.Series] || b.Unidentified
		mixed[b.Series] = mixed[b.Series] || b.Stream || b.OmitsUnknown
		if last, known := lastOf[b.Series]; known && !last.Same(b.line()) {
			mixed[b.Series] = true
		}
		lastOf[b.Series] = b.line()
	}
	maps.DeleteFunc(mixed, func(series uint32, _ bool) bool { return !unidentified[series] })
	return mixed
}

// Unthinned counts those of a source's backups that no rule would expire: the ones that are alone in their series or
// strand and have always been so, and the ones that wait for their series to be told apart by job.
func Unthinned(backups []Backup) (alone, unidentified int) {
	mixed, members := mayMixJobs(backups), map[uint32]int{}
	apart := withSeriesApart(backups)
	for _, b := range apart {
		members[b.strand()]++
	}
	for i, b := range apart {
		switch {
		case !b.counts():
		case b.Series != 0 && members[b.strand()] == 1 && (b.Previous.IsZero() || b.Strand != 0):
			alone++
		case mixed[backups[i].Series]:
			unidentified++
		}
	}
	return alone, unidentified
}

func (b Backup) strand() uint32 { return cmp.Or(b.Strand, b.Series) }

// spareSeries keeps, besides what fates keep of the whole source, what the rules would keep of each series alone,
// and of each strand.
func (p *Planner) spareSeries(source string, backups []Backup, fates []Fate) {
	if slices.ContainsFunc(backups, func(b Backup) bool { return b.Strand != 0 }) {
		for _, at := range groups(backups, Backup.strand) {
			for i, alone := range p.planTogether(source, pick(backups, at)) {
				fates[at[i]].spare(alone)
			}
		}
	}
	settled := countSettled(backups)
	for _, at := range groups(backups, func(b Backup) uint32 { return b.Series }) {
		series := pick(backups, at)
		for i, alone := range p.planTogether(source, series) {
			fate := &fates[at[i]]
			fate.spare(alone)
			// A lock cannot be undone, and a name that is new each night would have every backup locked.
			if len(series) > 1 && (at[i] < settled || !series[i].Stream) {
				fate.lock(alone.Locks...)
			}
		}
	}
}

// countSettled returns how many backups come before the first stream that may continue an earlier one of another series.
// That is so while only one of the two is identified, as at a site that has come back on old disks.
func countSettled(backups []Backup) int {
	isStream := func(b Backup) bool { return b.Stream && b.counts() }
	first := slices.IndexFunc(backups, isStream)
	for i, b := range backups {
		if isStream(b) && b.Unidentified != backups[first].Unidentified {
			return i
		}
	}
	return len(backups)
}

// groups returns the places of the backups that have each tag but 0, or nothing if all have the same.
func groups(backups []Backup, tag func(Backup) uint32) map[uint32][]int {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return tag(b) != tag(backups[0]) }) {
		return nil
	}
	places := map[uint32][]int{}
	for i, b := range backups {
		places[tag(b)] = append(places[tag(b)], i)
	}
	delete(places, 0)
	return places
}

func pick(backups []Backup, places []int) []Backup {
	picked := make([]Backup, len(places))
	for i, place := range places {
		picked[i] = backups[place]
	}
	return picked
}
