package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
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

func TestKnownBug_F330a_AnExcludeExpiresTheLastBackupThatHasNoSeries(t *testing.T) {
	planner, err := NewPlanner([]*Rules{{Sources: []string{"pc"}, Zone: "UTC", Within: 1, Tiers: []*Tier{{Keep: 1}, {}, {}, {}}}})
	require.NoError(t, err)
	made := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	fates := planner.Plan("pc", []Backup{
		{Created: made, Counted: 2 * day, OmitsUnknown: true},
		{Created: made.Add(day), Counted: day, Series: 1, Omits: Omissions{1}},
	})
	knowntest.Expect(t, !fates[0].Expire, "no backup gives way to one that leaves out more")
}
