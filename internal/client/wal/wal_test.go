package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func segment(timeline, place int) string { return fmt.Sprintf("%08X%016X", timeline, place) }

// archiveOf has segments of 16 MiB. Each of the histories is that of the next timeline, from 2 on, or "" if it is not stored.
func archiveOf(names []string, histories ...string) Archive {
	texts := map[string]string{}
	for i, text := range histories {
		if name := fmt.Sprintf("%08X.history", i+2); text != "" {
			texts[name], names = text, append(names, name)
		}
	}
	return Archive{
		Names: names,
		Read:  func(name string) (string, error) { return texts[name], nil },
		Size:  func(string) (uint64, error) { return 16 << 20, nil },
	}
}

func failover(timeline, place int) string {
	return fmt.Sprintf("%d\t0/%X\tno recovery target specified\n\n", timeline, place<<24+160)
}

func TestI1_TheEndIsToldFromAGapAndFromABranch(t *testing.T) {
	type names = []string
	const tried = "1\t0/5000000\tbefore 2027-01-04\n\n"
	partial := segment(1, 10) + ".partial"
	for what, test := range map[string]struct {
		archive Archive
		want    Sequel
	}{
		"nothing":           {},
		"only earlier ones": {archiveOf(names{segment(1, 8), segment(1, 9)}), Sequel{}},
		"the next":          {archiveOf(names{segment(1, 9), segment(1, 11)}), Sequel{Later: segment(1, 11)}},
		"one far on":        {archiveOf(names{segment(1, 1<<40), segment(1, 1<<33)}), Sequel{Later: segment(1, 1<<33)}},
		"a later part":      {archiveOf(names{segment(1, 11) + ".partial"}), Sequel{Later: segment(1, 11) + ".partial"}},
		"its own part":      {archiveOf(names{partial}), Sequel{Partial: partial}},
		"other files":       {archiveOf(names{"notes", "base.tar", segment(1, 11) + "0"}), Sequel{}},

		"a recovery to an earlier moment": {archiveOf(names{segment(2, 5), segment(2, 20)}, tried), Sequel{}},
		"a standby that lagged":           {archiveOf(names{segment(2, 5)}, failover(1, 5)), Sequel{Branches: []uint64{2}}},
		"a failover there":                {archiveOf(names{segment(2, 10), segment(2, 11)}, failover(1, 10)), Sequel{Branches: []uint64{2}}},
		"one that stored no segment":      {archiveOf(names{segment(1, 9)}, failover(1, 10)), Sequel{}},
		"two failovers there":             {archiveOf(names{segment(3, 10)}, failover(1, 10), failover(1, 10)+failover(2, 10)), Sequel{Branches: []uint64{3}}},
		"a later failover":                {archiveOf(names{segment(2, 12)}, failover(1, 12)), Sequel{Later: segment(2, 12)}},
		"only its history":                {archiveOf(names{segment(1, 9)}, failover(1, 12)), Sequel{Later: "00000002.history"}},
		"two later failovers":             {archiveOf(names{segment(3, 12)}, "", failover(1, 12)+failover(2, 12)), Sequel{Later: segment(3, 12)}},
		"a failover after a recovery":     {archiveOf(names{segment(3, 12)}, "", tried+failover(2, 12)), Sequel{}},
	} {
		next, err := test.archive.After(segment(1, 10))
		require.NoError(t, err)
		require.Equal(t, test.want, next, what)
	}
}

func TestI1_ARecoveryOfEverythingStopsForASisterTimeline(t *testing.T) {
	archive := archiveOf([]string{segment(2, 5), segment(3, 6)}, "1\t0/5000000\tbefore 2027-01-04\n", "1\t0/6000000\tbefore 2027-01-05\n")
	for all, want := range map[bool]Sequel{false: {}, true: {Branches: []uint64{3}}} {
		archive.ToTheEnd = all
		next, err := archive.After(segment(2, 6))
		require.NoError(t, err)
		require.Equal(t, want, next)
	}
}

func TestF142_ALaterTimelineCountsThoughItsHistoryHasExpired(t *testing.T) {
	for stored, want := range map[string]Sequel{
		segment(3, 90): {Later: segment(3, 90)},
		segment(3, 10): {Branches: []uint64{3}},
		segment(1, 90): {},
	} {
		for _, all := range []bool{false, true} {
			next, err := Archive{Names: []string{stored}, ToTheEnd: all}.After(segment(2, 10))
			require.NoError(t, err)
			require.Equal(t, want, next)
		}
	}
}

func TestI1_AForksPlaceGoesByTheSizeOfTheSegments(t *testing.T) {
	archive := archiveOf([]string{segment(1, 9)}, failover(1, 1))
	archive.Size = func(string) (uint64, error) { return 1 << 20, nil }
	next, err := archive.After(segment(1, 10))
	require.NoError(t, err)
	require.Equal(t, "00000002.history", next.Later)

	_, err = archiveOf(nil, "some other text").After(segment(1, 10))
	require.Error(t, err)
}

func TestAMissingHistoryIsAGapOnlyIfItHidesATimeline(t *testing.T) {
	for what, test := range map[string]struct {
		stored []string
		want   string
	}{
		"no such timeline":               {[]string{segment(1, 8), segment(1, 9)}, ""},
		"erased":                         {[]string{segment(1, 7), segment(1, 9), segment(2, 8), segment(2, 9)}, segment(2, 8)},
		"left in the first segment":      {[]string{segment(1, 8), segment(2, 8)}, segment(2, 8)},
		"a timeline beyond it":           {[]string{segment(1, 7), "00000003.history", segment(3, 8)}, segment(3, 8)},
		"expired in its turn":            {[]string{segment(2, 20), "00000003.history", segment(3, 21)}, ""},
		"only the abandoned end is left": {[]string{segment(1, 8) + ".partial", segment(1, 12), segment(2, 9), segment(2, 13)}, ""},
	} {
		next, err := Archive{Names: test.stored}.After("00000002.history")
		require.NoError(t, err)
		require.Equal(t, test.want, next.Later, what)
	}
}

func FuzzAfter(f *testing.F) {
	f.Add(segment(2, 12), "1\t0/C000000\treason\n")
	f.Add(segment(2, 12), "# a comment\n"+failover(1, 10))
	f.Add(segment(2, 12), "no history")
	const wellFormed = `^((#.*|\d{1,9}\t[0-9A-F]{1,8}/[0-9A-F]{1,8}(\t.*)?)?(\n|$))*$`
	f.Fuzz(func(t *testing.T, name, history string) {
		next, err := archiveOf([]string{name}, history).After(segment(1, 10))
		if err != nil {
			require.EqualError(t, err, "00000002.history is not a timeline's history")
			require.NotRegexp(t, wellFormed, history, "only a malformed history may be refused")
			require.Zero(t, next)
		}
		require.Contains(t, []string{"", name, "00000002.history"}, next.Later)
	})
}
