package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestR17_OnlyARunsOwnDateIsLeftOutOfItsSeries(t *testing.T) {
	tonight := time.Date(2027, 1, 8, 23, 30, 0, 0, time.UTC)
	name := func(now time.Time, paths ...string) []byte {
		var raw [][]byte
		for _, path := range paths {
			raw = append(raw, []byte(path))
		}
		return SeriesName(raw, now, now)
	}
	require.Equal(t, name(tonight, "/etc", "/home"), name(tonight, "/home", "/etc"))
	require.NotEqual(t, name(tonight, "/etc", "/home"), name(tonight, "/etc/home"))
	for _, pair := range [][2]string{
		{"db-2027-01-08.sql", "db-2027-01-07.sql"},
		{"/snap/20270109T0030/data", "/snap/20270108T0031/data"},
		{"db_2027-01-08_23:30:00.gz", "db_2027-01-07_23:29:59.gz"},
	} {
		require.Equal(t, name(tonight, pair[0]), name(tonight.Add(-day), pair[1]), pair)
	}
	for _, pair := range [][2]string{
		{"db1.sql", "db2.sql"},
		{"db1-2027-01-08.sql", "db2-2027-01-08.sql"},
		{"2027-01-08-1.sql", "2027-01-08-2.sql"},
		{"db-2027-01-08-5432.sql", "db-2027-01-08-5433.sql"},
		{"db_20270108_1002", "db_20270108_1003"},
		{"db_20270108_100201", "db_20270108_100202"},
		{"db_20270108_2330", "db_20270108_2331"},
		{"ward-20270108-10021.sql", "ward-20270108-10031.sql"},
		{"/archive/2026-03-01", "/archive/2026-03-02"},
		{"patient-20270199", "patient-20270198"},
	} {
		require.NotEqual(t, name(tonight, pair[0]), name(tonight, pair[1]), pair)
	}
}

func TestR17_BareDigitsAreATimeOnlyIfTheyAreTheRunsStart(t *testing.T) {
	started := time.Date(2027, 1, 9, 0, 0, 3, 0, time.FixedZone("", 3600))
	undated := SeriesName([][]byte{[]byte("db_20270108.sql")}, started, started)
	for stamp, isStart := range map[string]bool{
		"20270109_0000": true, "20270109000003": true, "2027-01-08_23-59-58": true, "20270108-2359": true, "20270108_2300": true,
		"20270109_0001": false, "20270109_000004": false, "20270108_235950": false, "20270108_0000": false,
	} {
		name := SeriesName([][]byte{[]byte("db_" + stamp + ".sql")}, started, started)
		require.Equal(t, isStart, string(name) == string(undated), stamp)
	}
}

func TestR17_EachSeriesOfASourceIsKeptAndLocked(t *testing.T) {
	tiers := []*Tier{{Keep: 3}, {}, {LockYears: 7}, {}}
	planner, err := NewPlanner([]*Rules{{Sources: []string{"db"}, Zone: "UTC", Within: int64(time.Hour), Tiers: tiers}})
	require.NoError(t, err)
	const earlier, first, second, once, nights = 0, 1, 2, 3, 6
	var backups []Backup
	add := func(night int, series ...uint32) {
		for _, s := range series {
			created := time.Date(2027, 1, 1+night, 1, len(backups), 0, 0, time.UTC)
			backups = append(backups, Backup{Created: created, Counted: time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC).Sub(created), Series: s})
		}
	}
	add(-2, earlier, earlier)
	add(0, first, once, second)
	for night := 1; night < nights; night++ {
		add(night, first, second)
	}
	kept, locked := map[uint32]int{}, map[uint32]int{}
	for i, fate := range planner.Plan("db", backups) {
		if !fate.Expire {
			kept[backups[i].Series]++
		}
		if len(fate.Locks) > 0 {
			locked[backups[i].Series]++
		}
	}
	require.Equal(t, map[uint32]int{first: 3, second: 3, once: 1}, kept)
	require.Equal(t, map[uint32]int{earlier: 1, first: 1, second: 1}, locked)
}

func TestR17_StrandsAreKeptApartAndLockedTogether(t *testing.T) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{}, {}, {LockYears: 7}, {}}}})
	require.NoError(t, err)
	var backups []Backup
	for i := range 4 {
		backups = append(backups, Backup{Created: time.Date(2030, 1, 1+i/2, 10, 2+i%2, 0, 0, time.UTC), Series: 1, Strand: uint32(2 + i%2)})
	}
	for i, fate := range planner.Plan("s", backups) {
		require.Equal(t, i < 2, fate.Expire, i)
		require.Equal(t, i == 0, len(fate.Locks) > 0, i)
	}
}
