package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func locked(t *testing.T, backups []Backup, all ...*Rules) (indexes []int) {
	for i, fate := range fatesOf(t, backups, all...) {
		if len(fate.Locks) > 0 {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func locking(r *Rules, unit int) *Rules {
	r.Tiers[unit].LockYears = 7
	return r
}

// edited returns so many backups, an hour apart.
func edited(count int, edit func(i int, b *Backup)) []Backup {
	backups := series(march, time.Hour, count)
	for i := range backups {
		edit(i, &backups[i])
	}
	return backups
}

func dayNumber(date time.Time) uint32 { return uint32(date.Sub(unixEpoch) / day) }

func TestZ1_NoStreamExpiresWhileOneOfItsSeriesLacksItsJob(t *testing.T) {
	backups := edited(6, func(i int, b *Backup) { b.Series, b.Stream, b.Unidentified = uint32(1+i%2), i%2 == 0, i >= 4 })
	require.Equal(t, []int{0, 2, 4, 5}, kept(t, backups, rules("UTC")), "the folder's backups are thinned meanwhile")
	_, waiting := Unthinned(backups)
	require.Equal(t, 3, waiting)
	backups[4].Unsound = true
	require.Equal(t, []int{2, 4, 5}, kept(t, backups, rules("UTC")), "a damaged one may never be read")
}

func TestZ1_NoSeriesOfStreamsGetsALockWhileItsFirstMayBeInAnother(t *testing.T) {
	monthly := locking(rules("UTC"), Monthly)
	for _, storedFirst := range []bool{true, false} {
		backups := edited(4, func(i int, b *Backup) { b.Series, b.Stream, b.Unidentified = uint32(1+i/2), true, i < 2 == storedFirst })
		require.Equal(t, []int{0}, locked(t, backups, monthly))
		for i := range backups {
			backups[i].Unidentified = storedFirst
		}
		require.Equal(t, []int{0, 2}, locked(t, backups, monthly))
	}
}

func TestR17_NothingExpiresOfAnUnidentifiedSeriesWithSeveralFilters(t *testing.T) {
	backups := edited(4, func(_ int, b *Backup) { b.Series, b.Unidentified = 1, true })
	require.Equal(t, []int{3}, kept(t, backups, rules("UTC")))
	backups[1].Filters, backups[1].Omits = Omissions{7}, Omissions{7}
	require.Equal(t, []int{0, 1, 2, 3}, kept(t, backups, rules("UTC")))
	for i := range backups {
		backups[i].Unidentified = false
	}
	require.Equal(t, []int{3}, kept(t, backups, rules("UTC")))
}

func TestZ2_FoldersThatAreSavedOnOneDayCountOnTheDaysThatTheyName(t *testing.T) {
	for _, zone := range []string{"UTC", "Pacific/Auckland", "America/Denver"} {
		backups := edited(5, func(i int, b *Backup) { b.Series, b.NamedDay = 1, dayNumber(march)-2+uint32(min(i, 2)) })
		require.Equal(t, []int{0, 1, 2, 4}, kept(t, backups, rules(zone, 35)), zone)
		require.Equal(t, []int{0, 1, 2}, locked(t, backups, locking(rules(zone), Daily)), zone)
	}
}

func TestZ2_ANameGivesAMonthALockOnlyIfItsJobRunsRarely(t *testing.T) {
	named := func(backups []Backup) []Backup {
		for i := range backups {
			backups[i].Series, backups[i].NamedDay = 1, dayNumber(backups[i].Created)-1
			if i > 0 {
				backups[i].Previous = backups[i-1].Created
			}
		}
		return backups
	}
	monthly := locking(rules("UTC"), Monthly)
	require.Equal(t, []int{0, 31}, locked(t, named(series(march, day, 40)), monthly))
	require.Equal(t, []int{0, 1}, locked(t, named(series(march, 30*day, 2)), monthly), "February's report and March's are saved in March")
}

func TestZ3_TwoSeriesOfOneNumberAreKeptApart(t *testing.T) {
	rests := []string{"a", "", "b", "a", "b", "b"}
	backups := edited(len(rests), func(i int, b *Backup) { b.Series, b.SeriesRest = 1, []byte(rests[i]) })
	require.Equal(t, []int{1, 3, 5}, kept(t, backups, rules("UTC")), "the one that does not say may be of a third")
	require.False(t, backups[2].Continues(backups[0]))
	require.Equal(t, []int{1}, kept(t, backups[:2], rules("UTC")), "without a second name, it is of the only one")
}

func TestZ9_BackupsThatEachHaveANameOfTheirOwnAreCounted(t *testing.T) {
	backups := edited(7, func(i int, b *Backup) { b.Series = uint32(max(i, 3)) })
	backups[2].Strand, backups[2].Previous = 9, backups[1].Created
	backups[5].OwnRetention = true
	backups[6].Previous = march.Add(-day) // its job's earlier backups have expired
	alone, _ := Unthinned(backups)
	require.Equal(t, 2, alone)
}
