// Package wal tells a gap in PostgreSQL's archived write-ahead log from its end, by the names of the files.
//
// A segment's name is 24 hexadecimal digits: 8 for its timeline, and 16 for its place in the log. Other files add
// a suffix to such a name, as in ".partial". A timeline's ".history" file lists the timelines that it descends from.
package wal

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const timelineDigits, segmentDigits = 8, 24

var segmentFile = regexp.MustCompile(`^[0-9A-F]{24}(\.|$)`)

// IsSegment reports whether a name is that of a whole segment.
func IsSegment(name string) bool { return len(name) == segmentDigits && segmentFile.MatchString(name) }

func timelineOf(name string) string { return name[:timelineDigits] }

func placeOf(name string) string { return name[timelineDigits:segmentDigits] }

// After returns a stored file which shows that the log went on after a missing segment, or "" if the log ends there.
// That is a later file of its timeline, or else the first of a timeline that left this one later. read gives the text
// of a stored history file.
func After(missing string, stored []string, read func(name string) (string, error)) (string, error) {
	firsts := map[string]string{} // of later timelines
	for _, name := range slices.Sorted(slices.Values(stored)) {
		if !segmentFile.MatchString(name) {
			continue
		}
		switch timeline := timelineOf(name); {
		case timeline == timelineOf(missing) && placeOf(name) > placeOf(missing):
			return name, nil
		case timeline > timelineOf(missing) && firsts[timeline] == "":
			firsts[timeline] = name
		}
	}
	for _, timeline := range slices.Sorted(maps.Keys(firsts)) {
		first, history := firsts[timeline], timeline+".history"
		if placeOf(first) <= placeOf(missing) || !slices.Contains(stored, history) {
			continue
		}
		text, err := read(history)
		if err != nil {
			return "", err
		}
		if parentIn(text) == timelineOf(missing) {
			return first, nil
		}
	}
	return "", nil
}

// parentIn returns the timeline of a history file's last entry. An entry is a line that starts with that, in decimal.
func parentIn(history string) (timeline string) {
	for line := range strings.Lines(history) {
		field, _, _ := strings.Cut(strings.TrimSpace(line), "\t")
		if number, err := strconv.ParseUint(field, 10, 32); err == nil {
			timeline = fmt.Sprintf("%08X", number)
		}
	}
	return timeline
}
