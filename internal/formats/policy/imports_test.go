package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestR31_NoImportTakesAnythingFromTheClustersOwnBackups(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := rules("UTC", random.Uint32N(5), random.Uint32N(3), 1+random.Uint32N(4))
		r.Tiers[Monthly].LockYears = 7
		var all, own []Backup
		for date := march; len(all) < 40; date = date.Add(time.Duration(1+random.IntN(200)) * time.Hour) {
			b := Backup{Created: date, Incomplete: random.IntN(6) == 0}
			if random.IntN(2) == 0 {
				b.Imported = march.AddDate(2, 0, 0)
			} else {
				own = append(own, b)
			}
			all = append(all, b)
		}
		together := fatesOf(t, all, r)
		for i, alone := range fatesOf(t, own, r) {
			with := together[slices.IndexFunc(all, func(b Backup) bool { return b.Created.Equal(own[i].Created) })]
			require.True(t, !with.Expire || alone.Expire && with.Age >= alone.Age, "seed %d, backup %d", seed, i)
			require.Subset(t, with.Locks, alone.Locks, "seed %d, backup %d", seed, i)
		}
	}
}

func TestR31_AnImportedHistoryIsThinnedAndALaterImportTakesNoPlace(t *testing.T) {
	history := series(march, 10*day, 7) // 1, 11, 21 and 31 March, then 10, 20 and 30 April
	for i := range history {
		history[i].Imported = march.AddDate(1, 0, i)
	}
	require.Equal(t, []int{0, 4, 6}, kept(t, history, rules("UTC", 0, 0, 12)))
	history[0].Imported = march.AddDate(2, 0, 0)
	require.Equal(t, []int{0, 1, 4, 6}, kept(t, history, rules("UTC", 0, 0, 12)))
}
