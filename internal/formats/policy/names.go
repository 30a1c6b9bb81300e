package policy

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
)

// Scripts put the date in the names of their dumps and folders. This file finds it, so that such backups form one series.

// dateSlack is how far from its commit a date in a backup's path may be, and still be that run's own.
const dateSlack = 3 * day

// startSlack is how long before a run's start a shell may have read the clock to make its name.
const startSlack = 10 * time.Second

// timeOfDay matches what may be a time, such as _23:30 or T233059. Its groups are that, and the byte after it.
const timeOfDay = `([-_.T ]?(?:[01]\d|2[0-3])[-:.]?[0-5]\d(?:[-:.]?[0-5]\d)?)(\D|$)`

// dateInName matches 2027-01-08 or 20270108, with any time of day that follows.
var dateInName = lazyregexp.New(`(2\d{3})[-_.]?(\d\d)[-_.]?(\d\d)(?:` + timeOfDay + `)?`)

var (
	notDigits    = lazyregexp.New(`\D`)
	inThreeParts = lazyregexp.New(`\d\d[-.]\d\d[-.]\d\d$`)
	unixEpoch    = time.Unix(0, 0).UTC()
)

// isStart reports whether the digits after a date name the run's own start. They are then most likely a time of day,
// though a ward's number or a port may be equal to it.
func isStart(date time.Time, written string, started time.Time) bool {
	named := date.Format("20060102") + notDigits().ReplaceAllString(written, "")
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
	return undatedName(paths, now, func(date time.Time, digits string) bool {
		return isMarkedAsTime(digits) || isStart(date, digits, started)
	})
}

// StrandName is SeriesName without its guess: it leaves out only the digits that are surely a time of day.
func StrandName(paths [][]byte, now, started time.Time) []byte {
	return undatedName(paths, now, func(date time.Time, digits string) bool { return isSurelyTime(date, digits, started) })
}

// isSurelyTime accepts the run's start if that is written in three parts, such as 23-30-05. No port or ward is likely to be that.
func isSurelyTime(date time.Time, digits string, started time.Time) bool {
	return isMarkedAsTime(digits) || inThreeParts().MatchString(digits) && isStart(date, digits, started)
}

func isMarkedAsTime(digits string) bool { return strings.ContainsAny(digits, "T:") }

// NamedDay returns the earliest date that SeriesName leaves out, in days since 1970, or 0 if there is none.
func NamedDay(paths [][]byte, now time.Time) (earliest uint32) {
	for _, path := range paths {
		for _, groups := range dateInName().FindAllSubmatch(path, -1) {
			date, isOwn := ownDate(groups, now)
			if days := uint32(date.Sub(unixEpoch) / day); isOwn && (earliest == 0 || days < earliest) {
				earliest = days
			}
		}
	}
	return earliest
}

// ownDate returns the date of a match of dateInName, and whether it is near enough to be the run's own.
func ownDate(groups [][]byte, now time.Time) (time.Time, bool) {
	date, err := time.Parse("20060102", string(bytes.Join(groups[1:4], nil)))
	return date, err == nil && now.Sub(date).Abs() <= dateSlack
}

func undatedName(paths [][]byte, now time.Time, isTime func(date time.Time, digits string) bool) (name []byte) {
	undated := make([][]byte, len(paths))
	for i, path := range paths {
		undated[i] = dateInName().ReplaceAllFunc(path, func(found []byte) []byte {
			groups := dateInName().FindSubmatch(found)
			date, isOwn := ownDate(groups, now)
			if !isOwn {
				return found
			}
			digits, after := groups[4], groups[5]
			if isTime(date, string(digits)) {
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

// generated matches a count of seconds since 1970, as from "date +%s", or a name from mktemp.
var generated = lazyregexp.New(`(?:^|\D)(\d{10})(?:\D|$)|(?:^|/)(tmp\.[0-9A-Za-z]{10})$`)

// ChangingPart returns a part of a path that is likely to differ in each run, and that policies do not ignore. It may be nil.
func ChangingPart(path []byte, started time.Time) []byte {
	for _, groups := range dateInName().FindAllSubmatch(path, -1) {
		date, isOwn := ownDate(groups, started)
		if digits := groups[4]; isOwn && len(notDigits().ReplaceAll(digits, nil)) == len("233005") && !isSurelyTime(date, string(digits), started) {
			return bytes.TrimLeft(digits, "-_. ")
		}
	}
	for _, groups := range generated().FindAllSubmatch(path, -1) {
		if seconds, err := strconv.ParseInt(string(groups[1]), 10, 64); err == nil && started.Sub(time.Unix(seconds, 0)).Abs() <= dateSlack {
			return groups[1]
		}
		if groups[2] != nil {
			return groups[2]
		}
	}
	return nil
}

// NamesStart reports whether a path has a number that is only guessed to be the time at which its run began.
func NamesStart(path []byte, started time.Time) bool {
	paths := [][]byte{path}
	return !bytes.Equal(SeriesName(paths, started, started), StrandName(paths, started, started))
}
