package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var march = time.Date(2031, 3, 1, 2, 0, 0, 0, time.UTC)

func rules(zone string, keep ...uint32) *Rules {
	r := &Rules{Sources: []string{"*"}, Zone: zone, Within: 1}
	for i := range Tiers {
		if r.Tiers = append(r.Tiers, new(Tier)); i < len(keep) {
			r.Tiers[i].Keep = keep[i]
		}
	}
	return r
}

func series(from time.Time, every time.Duration, count int) (backups []Backup) {
	for i := range count {
		backups = append(backups, Backup{Created: from.Add(time.Duration(i) * every)})
	}
	return backups
}

func fatesOf(t *testing.T, backups []Backup, all ...*Rules) []Fate {
	planner, err := NewPlanner(all)
	require.NoError(t, err)
	return planner.Plan("laptop", backups)
}

func kept(t *testing.T, backups []Backup, all ...*Rules) (indexes []int) {
	for i, fate := range fatesOf(t, backups, all...) {
		if !fate.Expire {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func TestR17_APolicyCountsEachSourceAlone(t *testing.T) {
	require.Equal(t, []int{0}, kept(t, series(march.AddDate(-3, 0, 0), day, 1), rules("UTC", 7)))
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7}, kept(t, series(march, day, 8), rules("UTC", 7)))
}

func TestR17_ASourceThatIsAlwaysIncompleteKeepsItsSlotsAndLocks(t *testing.T) {
	backups := series(march, day, 35)
	for i := range backups {
		backups[i].Incomplete = true
	}
	r := rules("UTC", 2, 0, 12)
	r.Tiers[Monthly].LockYears = 7
	require.Equal(t, []int{0, 31, 33, 34}, kept(t, backups, r))
	for i, fate := range fatesOf(t, backups, r) {
		require.Equal(t, i == 0 || i == 31, len(fate.Locks) > 0, i)
	}
	backups[5].Incomplete = false
	require.Equal(t, []int{5, 31, 33, 34}, kept(t, backups, r), "a complete backup takes the slot")
	require.Equal(t, []int{5, 34}, kept(t, backups, rules("UTC")), "the newest, and the newest complete")
}

func TestR17_AFloodOfBackupsPushesNoGoodOneOut(t *testing.T) {
	backups := append(series(march, day, 7), series(march.Add(6*day+time.Hour), time.Minute, 20)...)
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 26}, kept(t, backups, rules("UTC", 7)))
}

func TestR13_WrongDatesCannotTakeASlotBeforeItsPeriodsHavePassed(t *testing.T) {
	fates := fatesOf(t, append(series(march, day, 1), series(march.AddDate(68, 0, 0), day, 7)...), rules("UTC", 7))
	require.Equal(t, Fate{Expire: true, Age: 5 * day}, fates[0])
}

func TestR17_DaysAreThoseOfThePolicysZone(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	for start, want := range map[time.Time][]int{
		time.Date(2031, 3, 29, 0, 30, 0, 0, london):  {0, 24, 47, 59},
		time.Date(2031, 10, 25, 0, 30, 0, 0, london): {0, 24, 49, 59},
	} {
		require.Equal(t, want, kept(t, series(start.In(time.FixedZone("far", 13*3600)), time.Hour, 60), rules("Europe/London", 7)))
	}
}

func TestR17_BackupsThatMayGoFillNoSlot(t *testing.T) {
	backups := series(march, time.Hour, 6)
	backups[0].Unsound, backups[1].OwnRetention, backups[5].OwnRetention = true, true, true
	require.Equal(t, []int{0, 1, 2, 4, 5}, kept(t, backups, rules("UTC", 7)))
}

func TestWhatAnyPolicyKeepsIsKept(t *testing.T) {
	backups, other := series(march, day, 5), rules("UTC")
	other.Sources = []string{"lap", "server*"}
	require.Equal(t, []int{0, 3, 4}, kept(t, backups, rules("UTC", 2), rules("UTC", 0, 0, 1), other))
	require.Equal(t, []int{0, 1, 2, 3, 4}, kept(t, backups, other), "no policy covers the source")
}

func TestRulesThatCannotBeFollowedAreRefused(t *testing.T) {
	for _, spoil := range []func(*Rules){
		func(r *Rules) { r.Zone = "Local" },
		func(r *Rules) { r.Zone = "" },
		func(r *Rules) { r.Sources = nil },
		func(r *Rules) { r.Sources = []string{"a*b"} },
		func(r *Rules) { r.Within = 0 },
		func(r *Rules) { r.Tiers = nil },
		func(r *Rules) { r.Tiers[Yearly].Keep = MaxKeep + 1 },
	} {
		r := rules("UTC", 7)
		spoil(r)
		require.Error(t, r.Check(), "%v", r)
	}
}

func TestR17_AShrunkBackupFillsASlotLastAndKeepsTheOneBeforeForAMonth(t *testing.T) {
	backups := series(march, 6*time.Hour, 12)
	for _, i := range []int{3, 4, 5, 8, 9, 10, 11} {
		backups[i].Shrunk = true
	}
	backups[6].Incomplete, backups[7].Incomplete = true, true
	require.Equal(t, []int{0, 2, 6, 7, 8, 11}, kept(t, backups, rules("UTC", 3)))
	for i, fate := range fatesOf(t, backups, rules("UTC", 3)) {
		require.Equal(t, i == 2 || i == 7, fate.Age == ShrinkWindow, i)
	}
}

func TestAZoneDoesNotDependOnFoldersThatOnlySomeSystemsHave(t *testing.T) {
	for _, name := range []string{"posix/Europe/London", "right/Europe/London"} {
		zone, err := (&Rules{Zone: name}).location()
		require.NoError(t, err)
		require.Equal(t, "Europe/London", zone.String())
	}
}

func TestR24_ABackupThatWasParkedDisplacesNoneThatAPolicyKeeps(t *testing.T) {
	backups := append(series(march, time.Hour, 4), Backup{Created: march.Add(day)})
	backups[0].Unparked = march.Add(150 * time.Minute)
	backups[1].Unparked = backups[0].Unparked
	require.Equal(t, []int{0, 2, 4}, kept(t, backups, rules("UTC", 7)))
}
