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

var historyFile = regexp.MustCompile(`^[0-9A-F]{8}\.history$`)

// IsHistory reports whether a name is that of a timeline's history file.
func IsHistory(name string) bool { return historyFile.MatchString(name) }

func timelineOf(name string) string { return name[:timelineDigits] }

func placeOf(name string) string { return name[timelineDigits:segmentDigits] }

// After returns a stored file which shows that the log went on after a missing one, or "" if the log ends there.
// For a segment, that is a later file of its timeline, or else the first of a timeline that left this one later.
// read gives the text of a stored history file.
func After(missing string, stored []string, read func(name string) (string, error)) (string, error) {
	if IsHistory(missing) {
		return hiddenBy(missing, stored), nil
	}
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

// hiddenBy returns a stored segment that a recovery would miss for lack of a history file, or "".
//
// PostgreSQL finds the latest timeline by asking for each next history file, and stops at the first that is missing.
// That hides the timelines from there on, if the stored log of an earlier one begins before they do. A history file
// that expired in its turn has outlived that part of the log.
func hiddenBy(history string, stored []string) string {
	var earliest, timeline string // the lowest place in any earlier timeline, and the timeline last seen
	for _, name := range slices.Sorted(slices.Values(stored)) {
		if !IsSegment(name) || timelineOf(name) == timeline {
			continue
		}
		timeline = timelineOf(name) // and name is its first segment
		switch isEarlier := timeline < timelineOf(history); {
		case isEarlier && (earliest == "" || placeOf(name) < earliest):
			earliest = placeOf(name)
		case !isEarlier && earliest != "" && earliest <= placeOf(name):
			return name
		}
	}
	return ""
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
