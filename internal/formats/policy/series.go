package policy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"time"
)

// A series is the backups of one source that name the same paths or stream. One machine may save /etc by a timer
// and two dumps from cron, and none of the three can stand in for another (R17).

// dateSlack is how far from its commit a date in a backup's path may be, and still be that run's own.
const dateSlack = 3 * day

// startSlack is how long before a run's start a shell may have read the clock to make its name.
const startSlack = 10 * time.Second

// timeOfDay matches what may be a time, such as _23:30 or T233059. Its groups are that, and the byte after it.
const timeOfDay = `([-_.T ]?(?:[01]\d|2[0-3])[-:.]?[0-5]\d(?:[-:.]?[0-5]\d)?)(\D|$)`

// dateInName matches 2027-01-08 or 20270108, with any time of day that follows.
var dateInName = regexp.MustCompile(`(2\d{3})[-_.]?(\d\d)[-_.]?(\d\d)(?:` + timeOfDay + `)?`)

var notDigits = regexp.MustCompile(`\D`)

// isStart reports whether the digits after a date name the run's own start. They are then most likely a time of day,
// though a ward's number or a port may be equal to it.
func isStart(date time.Time, written string, started time.Time) bool {
	named := date.Format("20060102") + notDigits.ReplaceAllString(written, "")
	for _, clock := range []time.Time{started, started.UTC()} {
		earliest, latest := clock.Add(-startSlack).Format("20060102150405"), clock.Format("20060102150405")
		if earliest[:len(named)] <= named && named <= latest[:len(named)] {
			return true
		}
	}
	return false
}

// SeriesName returns bytes that are equal for the backups of one series.
// It leaves out the run's own date, so that "db-2027-01-08.sql" continues "db-2027-01-07.sql".
// now is the servers' time. started is when the run began, by the client's clock and in its zone.
func SeriesName(paths [][]byte, now, started time.Time) []byte {
	return undatedName(paths, now, func(date time.Time, digits string) bool { return isStart(date, digits, started) })
}

// StrandName is SeriesName without its guess: it leaves out only a time of day that is written with a T or a colon.
func StrandName(paths [][]byte, now time.Time) []byte {
	return undatedName(paths, now, func(time.Time, string) bool { return false })
}

func undatedName(paths [][]byte, now time.Time, isTime func(date time.Time, digits string) bool) (name []byte) {
	undated := make([][]byte, len(paths))
	for i, path := range paths {
		undated[i] = dateInName.ReplaceAllFunc(path, func(found []byte) []byte {
			groups := dateInName.FindSubmatch(found)
			date, err := time.Parse("20060102", string(bytes.Join(groups[1:4], nil)))
			if err != nil || now.Sub(date).Abs() > dateSlack {
				return found
			}
			digits, after := groups[4], groups[5]
			if bytes.ContainsAny(digits, "T:") || isTime(date, string(digits)) {
				digits = nil
			}
			return slices.Concat([]byte{0}, digits, after) // no path has a zero
		})
	}
	slices.SortFunc(undated, bytes.Compare)
	for _, path := range undated {
		name = append(binary.AppendUvarint(name, uint64(len(path))), path...)
	}
	return name
}

// spareSeries keeps, besides what fates keep of the whole source, what the rules would keep of each series alone,
// and of each strand.
func (p *Planner) spareSeries(source string, backups []Backup, fates []Fate) {
	if slices.ContainsFunc(backups, func(b Backup) bool { return b.Strand != 0 }) {
		for _, at := range groups(backups, func(b Backup) uint32 { return cmp.Or(b.Strand, b.Series) }) {
			for i, alone := range p.planTogether(source, pick(backups, at)) {
				fates[at[i]].spare(alone)
			}
		}
	}
	for _, at := range groups(backups, func(b Backup) uint32 { return b.Series }) {
		series := pick(backups, at)
		for i, alone := range p.planTogether(source, series) {
			fate := &fates[at[i]]
			fate.spare(alone)
			// A lock cannot be undone, and a name that is new each night would have every backup locked.
			if len(series) > 1 {
				fate.lock(alone.Locks...)
			}
		}
	}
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
