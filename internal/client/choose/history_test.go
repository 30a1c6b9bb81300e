package choose

import (
	"hash/crc32"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const day = 24 * time.Hour

var firstDay = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func dayOf(date time.Time) int { return int(date.Sub(firstDay) / day) }

// The releases whose records a history can have.
const (
	release6 = "0.6.0"
	release7 = "0.7.0"
	release8 = "0.8.0"
)

// history turns words into a source's listing, with one backup a day from day 0. A word reads [NAME=]PATHS[-FILTERS][MARKS].
// Each letter of PATHS is a path, which @ after it makes a dated folder.
// Each of FILTERS is a pattern. The marks are ! for unusual, ? for doubtful, < for shrunk,
// % for an unread folder, ~ for a backup that has gone, and * for an independent one. A dot is a day with no backup,
// and an underscore 30 of them. The name of a release says that it wrote the records which follow.
func history(words string) (listed []*Listing) {
	var made []*Listing
	release, date := release8, firstDay
	for word := range strings.FieldsSeq(words) {
		switch word {
		case release6, release7, release8:
			release = word
			continue
		case "_":
			date = date.Add(29 * day)
		case ".":
		default:
			l := backupOf(word, release, date, made)
			if made = append(made, l); !strings.Contains(word, "~") {
				listed = append(listed, l)
			}
		}
		date = date.Add(day)
	}
	return listed
}

// backupOf leaves the paths in the listing's Source, for the backups that follow.
func backupOf(word, release string, date time.Time, earlier []*Listing) *Listing {
	job, rest, named := strings.Cut(word, "=")
	if !named {
		job, rest = "", word
	}
	paths, filters, _ := strings.Cut(strings.TrimRight(rest, "!?<%~*"), "-")
	l := &Listing{
		ID: vault.BackupID{0: byte(dayOf(date)), 15: 1}, Source: paths, Job: job, Created: date, Series: crc32.ChecksumIEEE([]byte(paths)),
		Unusual: strings.Contains(word, "!"), Doubtful: strings.Contains(word, "?"), Independent: strings.Contains(word, "*"), Files: 1000,
	}
	if strings.Contains(word, "<") {
		l.ShrunkFrom = 1
	}
	if release != release6 && !l.Independent {
		l.line = &api.Line{Series: l.Series}
		for _, filter := range filters {
			l.line.Filters, l.omits = append(l.line.Filters, uint32(filter)), append(l.omits, uint32(filter))
		}
	}
	if strings.Contains(word, "%") {
		l.omits, l.Files = append(l.omits, 1), 500
	}
	place, previous := placeAfter(earlier, l)
	if release == release8 && !l.Independent {
		l.place = place
	}
	if l.Unusual {
		l.Alarmed = date
	} else if previous != nil && date.Sub(previous.Alarmed) <= 30*day {
		l.Alarmed = previous.Alarmed
	}
	return l
}

// placeAfter compares a line's first backup with the newest whose paths overlap.
func placeAfter(earlier []*Listing, l *Listing) (place *api.LinePlace, previous *Listing) {
	place = &api.LinePlace{Began: milliOf(l.Created)}
	for _, b := range earlier {
		switch {
		case b.sameButForName(l):
			if previous == nil {
				place.Began = milliOf(b.Created)
			}
			previous, place.Previous, place.ComparedWith = b, milliOf(b.Created), milliOf(b.Created)
		case previous == nil && strings.ContainsAny(b.Source, l.Source):
			place.Overlaps, place.ComparedWith = append(place.Overlaps, b.Series), milliOf(b.Created)
		}
	}
	return place, previous
}
