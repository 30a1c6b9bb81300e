package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lockedByTheDay applies a plan day after day, and returns the tiers that have locked each backup since the wait, or would now.
func lockedByTheDay(planner *Planner, backups []Backup, wait time.Duration) (locked [][]*Tier) {
	var places []int
	for i, fate := range planner.Plan("laptop", backups) {
		locked, places = append(locked, fate.Locks), append(places, i)
	}
	backups = slices.Clone(backups)
	for passed := wait; passed < 60*day; {
		before := len(backups)
		for i, fate := range slices.Backward(planner.Plan("laptop", backups)) {
			b, age := &backups[i], backups[i].Counted+passed
			for _, tier := range fate.Locks {
				if length := time.Duration(tier.LockNanos); age < length {
					if b.Stays = max(b.Stays, length-b.Counted); !slices.Contains(locked[places[i]], tier) {
						locked[places[i]] = append(locked[places[i]], tier)
					}
				}
			}
			if passed >= b.Stays && (b.OwnRetention || fate.Expire && age >= fate.Age) {
				backups, places = slices.Delete(backups, i, i+1), slices.Delete(places, i, i+1)
			}
		}
		if len(backups) == before {
			passed += day
		}
	}
	return locked
}

func requireForeseen(t *testing.T, backups []Backup, wait time.Duration, all ...*Rules) (heirs int) {
	planner, err := NewPlanner(all)
	require.NoError(t, err)
	plan, locked := planner.Plan("laptop", backups), lockedByTheDay(planner, backups, wait)
	for i, fate := range planner.Foresee("laptop", backups, wait) {
		require.ElementsMatch(t, locked[i], fate.Locks, "backup %d", i)
		require.Equal(t, []any{plan[i].Expire, plan[i].Age}, []any{fate.Expire, fate.Age})
		heirs += len(fate.Locks) - len(plan[i].Locks)
	}
	return heirs
}

func TestR17_ThePreviewHasALockThatFollowsAnExpiry(t *testing.T) {
	backups, r := series(march, day, 10), rules("UTC", 7)
	r.Tiers[Monthly].LockNanos = int64(9 * day)
	for i := range backups {
		backups[i].Counted = time.Duration(9-i) * day
	}
	require.Equal(t, 1, requireForeseen(t, backups, 0, r))
}

func TestR17_ThePreviewHasJustTheLocksThatWillBeSet(t *testing.T) {
	heirs := 0
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		days := func(most int) time.Duration { return time.Duration(random.IntN(most+1)) * day }
		backups, all := randomBackups(random), []*Rules{randomRules(random), randomRules(random)}
		date := march
		for i := range backups {
			if date = date.Add(days(2)); random.IntN(12) == 0 {
				backups[i].Stays = Forever
			} else if backups[i].OwnRetention || random.IntN(6) == 0 {
				backups[i].Stays = days(9)
			}
			backups[i].Created = date
		}
		for i := range backups {
			backups[i].Counted = date.Sub(backups[i].Created)
		}
		for _, r := range all {
			r.Within = int64(day + days(9))
			for _, tier := range r.Tiers {
				tier.LockYears, tier.LockNanos = 0, int64(days(25))*random.Int64N(2)
			}
		}
		heirs += requireForeseen(t, backups, days(3), all...)
	})
	require.Greater(t, heirs, seeds/10)
}
