package histories_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The command previews each change before it asks for it.
func TestR17_MorePoliciesThanTheLimitCanBePreviewedAfterAMerge(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		add := func(prefix string) func() {
			return func() {
				admin := s.Client("")
				for i := range policy.MaxPolicies/2 + 1 {
					name := fmt.Sprint(prefix, i)
					rules := &client.PolicyRules{Sources: []string{name}, Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
					s.Await("the policy is set", func() bool { // an earlier one may come into force meanwhile
						seen, err := admin.Policies(ctx)
						require.NoError(t, err)
						_, err = admin.SetPolicy(ctx, seen, name, rules)
						return err == nil
					})
				}
			}
		}
		partHistories(s, add("a"), add("b"))
		merged, err := s.Client("").Policies(ctx)
		require.NoError(t, err)
		require.Len(t, merged.Coming(), policy.MaxPolicies+2)
		require.Empty(t, nodetest.Collect(t, s.Client("").PreviewPolicies(ctx, merged)))
	})
}

func TestR17_DisksThatComeBackDoNotClashWithAChangeOfPolicy(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		s.SetPolicy(time.Hour, 0)
		seen, err := s.Client("").Policies(ctx)
		require.NoError(t, err)
		hold := func(name string) func() {
			return func() {
				_, err := s.Client("").HoldSources(ctx, "*", name, "an order")
				require.NoError(t, err)
			}
		}
		partHistories(s, hold("first"), hold("second"))
		now, err := s.Client("").Policies(ctx)
		require.NoError(t, err)
		require.Greater(t, now.Revision, seen.Revision, "the merge raises the revision")

		_, err = s.Client("").SetPolicy(ctx, seen, "p", nil)
		require.NoError(t, err)
		_, err = s.Client("").UndoPolicy(ctx, seen, "p")
		require.ErrorContains(t, err, "changed meanwhile")
	})
}
