package policy

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"time"
)

// A series is the backups of one source that name the same paths or stream. One machine may save /etc by a timer
// and two dumps from cron, and none of the three can stand in for another (R17).

// dateSlack is how far from its commit a date in a backup's path may be, and still be that run's own.
const dateSlack = 3 * day

// timeOfDay matches 23:30 or 233059, but no other number, such as the port 5432. Its group is the byte after it.
const timeOfDay = `[-_.T ]?(?:[01]\d|2[0-3])[-:.]?[0-5]\d(?:[-:.]?[0-5]\d)?(\D|$)`

// dateInName matches 2027-01-08 or 20270108, with any time of day that follows.
var dateInName = regexp.MustCompile(`(2\d{3})[-_.]?(\d\d)[-_.]?(\d\d)(?:` + timeOfDay + `)?`)

// SeriesName returns bytes that are equal for the backups of one series.
// It leaves out the run's own date, so that "db-2027-01-08.sql" continues "db-2027-01-07.sql".
func SeriesName(paths [][]byte, now time.Time) (name []byte) {
	undated := make([][]byte, len(paths))
	for i, path := range paths {
		undated[i] = dateInName.ReplaceAllFunc(path, func(found []byte) []byte {
			groups := dateInName.FindSubmatch(found)
			date, err := time.Parse("20060102", string(bytes.Join(groups[1:4], nil)))
			if err != nil || now.Sub(date).Abs() > dateSlack {
				return found
			}
			return append([]byte{0}, groups[4]...) // no path has a zero
		})
	}
	slices.SortFunc(undated, bytes.Compare)
	for _, path := range undated {
		name = append(binary.AppendUvarint(name, uint64(len(path))), path...)
	}
	return name
}

// spareSeries keeps, besides what fates keep of the whole source, what the rules would keep of each series alone.
func (p *Planner) spareSeries(source string, backups []Backup, fates []Fate) {
	if !slices.ContainsFunc(backups, func(b Backup) bool { return b.Series != backups[0].Series }) {
		return
	}
	places := map[uint32][]int{}
	for i, b := range backups {
		places[b.Series] = append(places[b.Series], i)
	}
	delete(places, 0)
	for _, at := range places {
		series := make([]Backup, len(at))
		for i, place := range at {
			series[i] = backups[place]
		}
		for i, alone := range p.planTogether(source, series) {
			fate := &fates[at[i]]
			fate.Expire, fate.Age = fate.Expire && alone.Expire, max(fate.Age, alone.Age)
			// A lock cannot be undone, and a name that is new each night would have every backup locked.
			if len(series) > 1 {
				fate.lock(alone.Locks...)
			}
		}
	}
}
