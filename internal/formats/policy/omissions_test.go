package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// planOmissions plans one backup every 12 hours, and returns the places of those that stay and of those that are locked.
func planOmissions(t *testing.T, omits ...Omissions) (kept, locked []int) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"pc"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{Keep: 2}, {}, {LockYears: 7}, {}}}})
	require.NoError(t, err)
	var backups []Backup
	for i, tags := range omits {
		made := time.Date(2027, 1, 1, 12*i, 0, 0, 0, time.UTC)
		backups = append(backups, Backup{Created: made, Counted: time.Duration(len(omits)-i) * day / 2, Series: 1, Omits: tags})
	}
	for i, fate := range planner.Plan("pc", backups) {
		if !fate.Expire {
			kept = append(kept, i)
		}
		if len(fate.Locks) > 0 {
			locked = append(locked, i)
		}
	}
	return kept, locked
}

func TestR17_NoBackupGivesWayToOneThatLeavesOutMore(t *testing.T) {
	full, quick, other := Omissions{1}, Omissions{1, 2}, Omissions{1, 3}
	for name, test := range map[string]struct {
		omits        []Omissions
		kept, locked []int
	}{
		"the quick job runs first":    {[]Omissions{quick, full, quick, full, quick, full}, []int{2, 3, 4, 5}, []int{0, 1}},
		"the full job runs first":     {[]Omissions{full, quick, full, quick, full, quick}, []int{2, 4, 5}, []int{0}},
		"neither holds all":           {[]Omissions{quick, other, quick, other, quick, other}, []int{2, 3, 4, 5}, []int{0, 1}},
		"a pattern is added for good": {[]Omissions{full, full, quick, quick, quick, quick}, []int{1, 2, 4, 5}, []int{0}},
		"a pattern is dropped":        {[]Omissions{quick, quick, full, full, full, full}, []int{2, 4, 5}, []int{0, 2}},
		"each pattern is used twice":  {[]Omissions{{1}, {1}, {2}, {2}, {3}, {3}}, []int{1, 2, 3, 4, 5}, []int{0}},
		"patterns never recur":        {[]Omissions{{1}, {2}, {3}}, []int{0, 1, 2}, []int{0}},
	} {
		kept, locked := planOmissions(t, test.omits...)
		require.Equal(t, test.kept, kept, name)
		require.Equal(t, test.locked, locked, name)
	}
}

func TestF330a_ASeriesThatWasReadKeepsBackupsAndLocksNone(t *testing.T) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"pc"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{}, {}, {LockYears: 7}, {}}}})
	require.NoError(t, err)
	read := func(series uint32, omits ...uint32) Backup {
		return Backup{Series: series, SeriesWasRead: true, Omits: omits}
	}
	unread := Backup{OmitsUnknown: true, Unidentified: true}
	for name, test := range map[string]struct {
		backups      []Backup
		kept, locked []int
	}{
		"not read yet":       {[]Backup{unread, unread, unread, {Series: 1}}, []int{0, 1, 2, 3}, []int{0}},
		"an unchanged job":   {[]Backup{read(1, 7), read(1, 7), read(1, 7), {Series: 1, Omits: Omissions{7}}}, []int{0, 3}, []int{0}},
		"an added exclude":   {[]Backup{read(1), read(1), read(1), {Series: 1, Omits: Omissions{7}}}, []int{0, 2, 3}, []int{0}},
		"other paths":        {[]Backup{read(1), read(1), read(1), {Series: 2}}, []int{0, 2, 3}, []int{0}},
		"a second job":       {[]Backup{read(1), read(2), read(2), read(2), read(1), {Series: 1}}, []int{0, 3, 5}, []int{0}},
		"a fuller job later": {[]Backup{read(1, 7), read(1), read(1), {Series: 1}}, []int{0, 3}, []int{0}},
	} {
		for i := range test.backups {
			test.backups[i].Created, test.backups[i].Counted = time.Date(2027, 1, 1+i, 0, 0, 0, 0, time.UTC), time.Duration(10-i)*day
		}
		var kept, locked []int
		for i, fate := range planner.Plan("pc", test.backups) {
			if !fate.Expire || len(fate.Locks) > 0 {
				kept = append(kept, i)
			}
			if len(fate.Locks) > 0 {
				locked = append(locked, i)
			}
		}
		require.Equal(t, test.kept, kept, name)
		require.Equal(t, test.locked, locked, name)
	}
}
