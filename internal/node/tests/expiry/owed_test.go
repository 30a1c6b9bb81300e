//go:build unix

package expiry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR20_ASearchShowsALockThatAPolicyOwes(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		s.SetPolicy(time.Hour, 7)
		time.Sleep(time.Second)
		s.Steer(func(h *nodetest.HeldCall) error { // which keeps the leader from its next look
			if probe, ok := h.Request.(interface{ GetTick() bool }); ok && probe.GetTick() && h.FromSite(0) && h.ToCell {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.Send()
		})
		id := s.Save("east", "db")
		s.Save("east", "db")
		findings := nodetest.Collect(t, s.Client("west").Search(ctx, []string{"data"}, []string{"*"}))
		require.Len(t, findings, 2)
		require.NotEmpty(t, findings[0].Protected)
		require.Empty(t, findings[1].Protected)
		require.Len(t, s.ListedAt(1), 2, "a listing goes on if no lock can be set")
		s.Steer(nil)
		_, err := admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		listing, err := admin.Describe(ctx, id)
		require.NoError(t, err)
		require.Equal(t, listing.LockedUntil, findings[0].Backup.LockedUntil)
	})
}

// underPolicy has leaders that look at the policies only every 30 seconds.
func underPolicy(t *testing.T, rules *client.PolicyRules, test func(*testing.T, *nodetest.Steered)) {
	rules.Sources, rules.Zone = []string{"*"}, "UTC"
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) {
		m.Settings.PolicyDelay, m.Policies = int64(time.Hour), &client.Policies{Revision: 1, Policies: []*policy.Policy{{Name: "p", Rules: rules}}}
	}, test)
}

func TestR20_AListingShowsAPolicysLockAtOnce(t *testing.T) {
	underPolicy(t, &client.PolicyRules{Within: int64(time.Hour), Tiers: []*client.PolicyTier{{LockYears: 7}, {}, {}, {}}}, func(t *testing.T, s *nodetest.Steered) {
		ctx := t.Context()
		ways := map[string]func(c *client.Client, source string, id client.BackupID) time.Time{
			"source": func(c *client.Client, source string, _ client.BackupID) time.Time {
				return nodetest.Collect(t, c.List(ctx, source))[0].LockedUntil
			},
			"id": func(c *client.Client, _ string, id client.BackupID) time.Time {
				listing, err := c.Describe(ctx, id)
				require.NoError(t, err)
				return listing.LockedUntil
			},
			"report": func(c *client.Client, _ string, _ client.BackupID) (ends time.Time) {
				_, err := report.EachBackup(ctx, c, "", time.Now(), func(b report.Backup) { ends = b.LockEnds })
				require.NoError(t, err)
				return ends
			},
		}
		for name, lockOf := range ways {
			for _, at := range nodetest.SiteNames {
				source := name + "-" + at
				require.False(t, lockOf(s.Client(at), source, s.Save("east", source)).IsZero(), source)
			}
		}
	})
}

func TestR17_ALockPassesToTheNextBackupAsPreviewed(t *testing.T) {
	const lock = 4 * time.Minute
	underPolicy(t, &client.PolicyRules{Within: int64(time.Second), Tiers: []*client.PolicyTier{{LockNanos: int64(lock)}, {}, {}, {}}}, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		first := s.Save("east", "db")
		time.Sleep(lock - time.Minute)
		heir := s.Save("west", "db")
		set, err := admin.Policies(ctx)
		require.NoError(t, err)
		effects := nodetest.Collect(t, admin.PreviewPolicies(ctx, set))
		require.Len(t, effects, 2)
		require.Equal(t, []client.BackupID{first, heir}, []client.BackupID{effects[0].Backup.ID, effects[1].Backup.ID})
		time.Sleep(lock - time.Minute)
		newest, err := admin.Newest(ctx, client.NewestOptions{Source: "db"}) // which sets no lock
		require.NoError(t, err)
		require.False(t, newest.LockedUntil.IsZero())
		require.Equal(t, effects[1].LockedUntil, newest.LockedUntil)
	})
}
