package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestR30_TheLastNormalBackupStaysForThirtyDaysAfterTheAlarm(t *testing.T) {
	keepsLastNormal(t, false)
	keepsLastNormal(t, true)
}

func keepsLastNormal(t *testing.T, unusualIsErased bool) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{Keep: 2}, {}, {}, {}}}})
	require.NoError(t, err)
	const lastNormal, attack = 5, 45 // the machine was off in between
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	var kept []Backup
	for night := range 80 {
		now := start.AddDate(0, 0, night)
		if night <= lastNormal {
			kept = append(kept, Backup{Created: now})
		} else if night >= attack {
			kept = append(kept, Backup{Created: now, Unusual: night == attack, Alarmed: start.AddDate(0, 0, attack)})
		}
		if unusualIsErased && night == attack+1 {
			kept = slices.DeleteFunc(kept, func(b Backup) bool { return b.Unusual })
		}
		for i := range kept {
			kept[i].Counted = now.Sub(kept[i].Created)
		}
		var left []Backup
		for i, fate := range planner.Plan("s", kept) {
			if !fate.Expire || kept[i].Counted < fate.Age {
				left = append(left, kept[i])
			}
		}
		kept = left
		if night >= attack {
			// It has the place of each day until the thirtieth, and the policy keeps two days.
			require.Equal(t, night < attack+30+2, kept[0].Created.Equal(start.AddDate(0, 0, lastNormal)), "night %d", night)
			require.LessOrEqual(t, len(kept), 4)
		}
	}
}

func TestR30_EachUnusualBackupSparesTheOneBeforeIt(t *testing.T) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{}, {}, {}, {}}}})
	require.NoError(t, err)
	const lastGood, attack = 2, 3 // after two busy nights
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	nights := []Backup{{Created: start}}
	for night := 1; night <= attack+1; night++ {
		nights = append(nights, Backup{Created: start.AddDate(0, 0, night), Unusual: night <= attack, Alarmed: start.AddDate(0, 0, min(night, attack))})
	}
	require.Equal(t, AlarmWindow+day, planner.Plan("s", nights)[lastGood].Age)
	require.Equal(t, AlarmWindow+day, planner.Plan("s", slices.Delete(nights, attack, attack+1))[lastGood].Age, "the attack is erased")
}
