package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const seeds = 400

func forSeeds(t *testing.T, test func(t *testing.T, random *rand.Rand)) {
	for seed := range uint64(seeds) {
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) }) {
			return
		}
	}
}

func randomRules(random *rand.Rand) *Rules {
	r := rules([]string{"UTC", "Europe/London", "Pacific/Auckland"}[random.IntN(3)])
	r.Sources, r.Within = []string{[]string{"*", "lap*", "laptop", "server"}[random.IntN(4)]}, 1+random.Int64N(int64(9*day))
	for _, tier := range r.Tiers {
		if random.IntN(3) == 0 {
			tier.Keep = 1 + random.Uint32N(5)
		}
		if random.IntN(6) == 0 {
			tier.LockYears = 1
		}
	}
	return r
}

// randomBackups have right dates, and the last is new.
func randomBackups(random *rand.Rand) []Backup {
	backups, date := make([]Backup, 1+random.IntN(40)), march
	for i := range backups {
		date = date.Add(time.Duration(random.Int64N(int64([]time.Duration{time.Hour, day, 20 * day}[random.IntN(3)]))))
		backups[i] = Backup{
			Created: date, Incomplete: random.IntN(3) == 0, Shrunk: random.IntN(3) == 0, Unsound: random.IntN(8) == 0, OwnRetention: random.IntN(5) == 0,
		}
	}
	for i := range backups {
		backups[i].Counted = date.Sub(backups[i].Created)
	}
	return backups
}

func TestR17_NothingExpiresThatAPolicyInForceOrWaitingKeeps(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		set, backups := new(Set), randomBackups(random)
		for i := range 1 + random.IntN(4) {
			p := &Policy{Name: fmt.Sprint(i), Rules: randomRules(random), Pending: &Pending{Rules: randomRules(random)}}
			switch random.IntN(4) {
			case 0:
				p.Rules = nil
			case 1:
				p.Pending = nil
			case 2:
				p.Pending.Rules = nil
			}
			set.Policies = append(set.Policies, p)
		}
		preview := fatesOf(t, backups, set.Coming()...)
		for _, next := range append(random.Perm(len(set.Policies)), -1) { // the changes take effect in any order
			planner, err := set.Planner()
			require.NoError(t, err)
			fates := planner.Plan("laptop", backups)
			for _, r := range slices.Concat(set.InForce(), set.Coming()) {
				for i, alone := range fatesOf(t, backups, r) {
					if r.Covers("laptop") && fates[i].Expire {
						require.True(t, alone.Expire && alone.Age <= fates[i].Age, "backup %d, which %v keeps", i, r)
					}
				}
			}
			for i, fate := range fates {
				require.True(t, !fate.Expire || preview[i].Expire && preview[i].Age <= fate.Age, "backup %d goes before the preview said", i)
				require.Subset(t, lengths(slices.Concat(fate.Locks, fate.ComingLocks)), lengths(preview[i].Locks))
			}
			set.Activate(fmt.Sprint(next))
		}
		planner, err := set.Planner()
		require.NoError(t, err)
		require.Equal(t, preview, planner.Plan("laptop", backups))
	})
}

func lengths(tiers []*Tier) (years []uint32) {
	for _, tier := range tiers {
		years = append(years, tier.LockYears)
	}
	return years
}

func TestR17_ASourcesNewestSoundBackupStays(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		backups := randomBackups(random)
		fates := fatesOf(t, backups, randomRules(random))
		for _, good := range []func(Backup) bool{
			func(Backup) bool { return true },
			func(b Backup) bool { return !b.Incomplete },
			func(b Backup) bool { return !b.Shrunk },
			func(b Backup) bool { return !b.Incomplete && !b.Shrunk },
		} {
			for i, b := range slices.Backward(backups) {
				if good(b) && !b.Unsound && !b.OwnRetention {
					require.False(t, fates[i].Expire, "backup %d", i)
					break
				}
			}
		}
	})
}

func TestR17_TheLastWholeBackupBeforeAShrunkOneStaysForAMonth(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		backups, whole := randomBackups(random), -1
		fates := fatesOf(t, backups, rules("UTC"))
		for i, b := range backups {
			if b.Shrunk && whole >= 0 {
				require.Equal(t, ShrinkWindow, fates[whole].Age, "backup %d", whole)
			} else if !b.Shrunk && !b.Incomplete && !b.Unsound && !b.OwnRetention {
				whole = i
			}
		}
	})
}

func TestR17_ABackupWithItsOwnRetentionTakesNothingFromAnother(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		backups, r := randomBackups(random), randomRules(random)
		without := fatesOf(t, slices.DeleteFunc(slices.Clone(backups), func(b Backup) bool { return b.OwnRetention }), r)
		for i, fate := range fatesOf(t, backups, r) {
			if !backups[i].OwnRetention {
				require.Equal(t, without[0].Locks, fate.Locks, "backup %d", i)
				require.Equal(t, without[0].Expire, fate.Expire, "backup %d", i)
				require.GreaterOrEqual(t, fate.Age, without[0].Age, "backup %d", i)
				without = without[1:]
			}
		}
	})
}

func TestR13_ClocksThatJumpCostNoNightItsBackupOrItsLock(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		const nights, keep = 20, 7
		backups, r := series(march, day, nights), rules("UTC", keep)
		r.Tiers[Daily].LockYears = 1
		var wrong time.Duration
		for i := range backups {
			if random.IntN(4) == 0 {
				wrong = time.Duration(random.IntN(81)-40) * 3 * time.Hour
			}
			backups[i].Created, backups[i].Counted = backups[i].Created.Add(wrong), time.Duration(nights-1-i)*day
		}
		for i, fate := range fatesOf(t, backups, r) {
			require.Len(t, fate.Locks, 1, "night %d", i)
			require.True(t, !fate.Expire || i < nights-keep, "night %d", i)
		}
	})
}

func TestR13_ACountdownThatLagsOrWaversChangesNoFate(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		backups, r := randomBackups(random), randomRules(random)
		want := fatesOf(t, backups, r)
		for i := range backups {
			backups[i].Counted = backups[i].Counted/2 - time.Duration(random.Int64N(int64(5*time.Minute)))
		}
		require.Equal(t, want, fatesOf(t, backups, r))
	})
}

func TestR17_NoExpiryBringsAnotherBeforeThePreviewsDate(t *testing.T) {
	forSeeds(t, func(t *testing.T, random *rand.Rand) {
		backups, r := randomBackups(random), randomRules(random)
		preview := fatesOf(t, backups, r)
		for passed := time.Duration(0); passed < 2*ShrinkWindow; passed += day / 2 {
			for i, fate := range slices.Backward(fatesOf(t, backups, r)) {
				if age := backups[i].Counted + passed; fate.Expire && age >= fate.Age && len(fate.Locks) == 0 {
					require.True(t, preview[i].Expire && age >= preview[i].Age, "%+v goes after %s, and the preview gave %+v", backups[i], passed, preview[i])
					backups, preview = slices.Delete(backups, i, i+1), slices.Delete(preview, i, i+1)
				}
			}
		}
	})
}
