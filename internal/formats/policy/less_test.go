package policy

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestR29_WhichChangesKeepLess(t *testing.T) {
	daily := func(sources string, keep, lockYears uint32) *Rules {
		return &Rules{Sources: []string{sources}, Zone: "UTC", Within: 1, Tiers: []*Tier{{Keep: keep, LockYears: lockYears}, {}, {}, {}}}
	}
	leaving := &Policy{Name: "other", Rules: daily("*", 30, 0), Pending: new(Pending)}
	for name, c := range map[string]struct {
		from, to *Rules
		other    *Policy
		less     bool
	}{
		"a source's first policy":         {nil, daily("db", 7, 0), nil, true},
		"a second policy":                 {nil, daily("db", 1, 0), &Policy{Rules: daily("*", 7, 0)}, false},
		"beside one that is leaving":      {nil, daily("db", 1, 0), leaving, true},
		"more days":                       {daily("db", 7, 0), daily("db", 8, 0), nil, false},
		"fewer days":                      {daily("db", 7, 0), daily("db", 6, 0), nil, true},
		"fewer, which another keeps":      {daily("db", 7, 0), daily("db", 6, 0), &Policy{Rules: daily("d*", 7, 0)}, false},
		"fewer, which a leaving one does": {daily("db", 7, 0), daily("db", 6, 0), leaving, true},
		"a shorter lock":                  {daily("db", 7, 2), daily("db", 7, 1), nil, true},
		"more sources":                    {daily("db", 7, 0), daily("db*", 7, 0), nil, true},
		"removing the only one":           {daily("db", 7, 0), nil, nil, false},
		"removing one that locks":         {daily("db", 7, 1), nil, nil, true},
		"leaving some to a meaner one":    {daily("*", 7, 0), nil, &Policy{Rules: daily("db-*", 1, 0)}, true},
	} {
		set := &Set{Policies: []*Policy{{Name: "p", Rules: c.from}}}
		if c.other != nil {
			set.Policies = append(set.Policies, c.other)
		}
		assert.Equal(t, c.less, set.KeepsLess("p", c.to), name)
	}
}
