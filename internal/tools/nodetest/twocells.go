package nodetest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// TwoCells is a cluster of two cells a site, with a source whose backups go to the second.
type TwoCells struct {
	*Steered
	Admin         *client.Client
	Source        string
	First, Second []*Machine
}

// WithTwoCells runs a test in simulated time.
func WithTwoCells(t *testing.T, test func(*testing.T, TwoCells)) {
	WithTwoCellsMap(t, func(*site.Map) {}, test)
}

// WithTwoCellsMap is WithTwoCells with a change to the first map.
func WithTwoCellsMap(t *testing.T, change func(*site.Map), test func(*testing.T, TwoCells)) {
	WithSteeredMap(t, 2, change, func(t *testing.T, s *Steered) {
		c := TwoCells{Steered: s, Admin: s.Client("")}
		for _, m := range s.Machines {
			if m.Config.Self().Cell == 0 {
				c.First = append(c.First, m)
			} else {
				c.Second = append(c.Second, m)
			}
		}
		for i := 0; c.Source == "" || s.Machines[0].Config.Map.CellFor(c.Source) != 1; i++ {
			c.Source = fmt.Sprint("db-", i)
		}
		test(t, c)
	})
}

// SetPolicy keeps every backup for a time and locks each day's first for some years, or with no time removes the policy.
func (s *Steered) SetPolicy(keepAll time.Duration, lockYears uint32) {
	admin := s.Client("")
	seen, err := admin.Policies(s.T.Context())
	require.NoError(s.T, err)
	rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(keepAll), Tiers: []*client.PolicyTier{{LockYears: lockYears}, {}, {}, {}}}
	if keepAll == 0 {
		rules = nil
	}
	_, err = admin.SetPolicy(s.T.Context(), seen, "p", rules)
	require.NoError(s.T, err)
	s.Await("the policy has changed", func() bool {
		set, err := admin.Policies(s.T.Context())
		return err == nil && !set.Waiting()
	})
}
