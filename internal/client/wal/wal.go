// Package wal tells the end of PostgreSQL's archived write-ahead log from a gap, and from a branch to another timeline.
//
// A segment's name is 24 hexadecimal digits: 8 for its timeline, and 16 for its place in the log. Other files add
// a suffix to such a name, as in ".partial". A timeline's ".history" file lists the timelines that it descends from.
package wal

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
)

const timelineDigits, segmentDigits = 8, 24

var segmentFile = lazyregexp.New(`^[0-9A-F]{24}(\.|$)`)

// IsSegment reports whether a name is that of a whole segment.
func IsSegment(name string) bool {
	return len(name) == segmentDigits && segmentFile().MatchString(name)
}

var historyFile = lazyregexp.New(`^[0-9A-F]{8}\.history$`)

// IsHistory reports whether a name is that of a timeline's history file.
func IsHistory(name string) bool { return historyFile().MatchString(name) }

func timelineOf(name string) string { return name[:timelineDigits] }

func numberOf(name string) uint64 {
	timeline, _ := strconv.ParseUint(timelineOf(name), 16, 32) // its pattern has matched
	return timeline
}

func placeOf(name string) string { return name[timelineDigits:segmentDigits] }

// Archive is the stored files of one server and its successors.
type Archive struct {
	Names []string
	// Read gives the text of a stored history file.
	Read func(name string) (string, error)
	// Size gives the size of a stored segment.
	Size func(name string) (uint64, error)
	// ToTheEnd says that the recovery has no target, so that it wants whatever any timeline has.
	ToTheEnd bool
}

// Sequel is what an archive has beyond a missing file. The zero value says that the log ends there.
type Sequel struct {
	// Later is a stored file which shows that the missing one is a gap. If it is set, the rest is not.
	Later string
	// Branches are the timelines on which the log went on, in order. Each has stored segments.
	Branches []uint64
	// Partial is the stored start of the missing segment, which a standby archives when it is promoted.
	Partial string
}

// EndsShortOf reports whether the archive lacks even the segment before a missing one, and all later ones, in every timeline.
func (a Archive) EndsShortOf(missing string) (bool, error) {
	if !IsSegment(missing) {
		return false, nil
	}
	least, err := a.placeBefore(missing)
	return !slices.ContainsFunc(a.Names, func(name string) bool { return IsSegment(name) && placeOf(name) >= least }), err
}

// AfterHole returns the segment that follows the last hole before a missing one, or "" if there is no hole.
// Any timeline's segment fills a place.
func (a Archive) AfterHole(missing string) (string, error) {
	if !IsSegment(missing) {
		return "", nil
	}
	earlier := slices.DeleteFunc(slices.Clone(a.Names), func(name string) bool { return !IsSegment(name) || placeOf(name) >= placeOf(missing) })
	slices.SortFunc(earlier, func(x, y string) int { return cmp.Compare(placeOf(y), placeOf(x)) })
	for i := 1; i < len(earlier); i++ {
		if wanted, err := a.placeBefore(earlier[i-1]); err != nil || placeOf(earlier[i]) < wanted {
			return earlier[i-1], err
		}
	}
	return "", nil
}

func (a Archive) placeBefore(segment string) (string, error) {
	place, _ := strconv.ParseUint(placeOf(segment), 16, 64) // its pattern has matched
	before := place - 1
	if uint32(place) == 0 { // the low half counts the segments in 4 GiB
		size, err := a.segmentBytes()
		if err != nil {
			return "", err
		}
		before = place - 1<<32 + 1<<32/size - 1
	}
	return fmt.Sprintf("%016X", before), nil
}

// After returns what follows a missing segment or history file.
func (a Archive) After(missing string) (next Sequel, _ error) {
	if IsHistory(missing) {
		return Sequel{Later: hiddenBy(missing, a.Names)}, nil
	}
	var histories []string
	firsts := map[string]string{} // by timeline
	for _, name := range slices.Compact(slices.Sorted(slices.Values(a.Names))) {
		switch {
		case IsHistory(name) && timelineOf(name) > timelineOf(missing):
			histories = append(histories, name)
		case !segmentFile().MatchString(name):
		case name == missing+".partial":
			next.Partial = name
		case timelineOf(name) == timelineOf(missing) && placeOf(name) > placeOf(missing):
			return Sequel{Later: name}, nil
		case firsts[timelineOf(name)] == "":
			firsts[timelineOf(name)] = name
		}
	}
	for _, history := range histories {
		left, descends, err := a.forkIn(history, timelineOf(missing))
		if err != nil {
			return Sequel{}, err
		}
		switch first := firsts[timelineOf(history)]; {
		case !descends && !a.ToTheEnd:
		case descends && left.place > placeOf(missing):
			return Sequel{Later: cmp.Or(first, history)}, nil
		case left.place < placeOf(missing) && left.atTarget && !a.ToTheEnd:
			// An earlier recovery threw away what this one has replayed. A second try to a later moment must pass it.
		case first != "":
			next.Branches = append(next.Branches, numberOf(first))
		}
	}
	// A history file expires long before its timeline ends. Without it, nothing shows that the timeline is another's.
	for _, first := range slices.Sorted(maps.Values(firsts)) {
		switch {
		case timelineOf(first) <= timelineOf(missing) || slices.Contains(histories, timelineOf(first)+".history"):
		case placeOf(first) > placeOf(missing):
			return Sequel{Later: first}, nil
		default:
			next.Branches = append(next.Branches, numberOf(first))
		}
	}
	slices.Sort(next.Branches)
	return next, nil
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
