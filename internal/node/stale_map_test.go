//go:build unix

package node_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// twoCells is a cluster of two cells a site, with a source whose backups go to the second.
type twoCells struct {
	*steered
	admin         *client.Client
	source        string
	first, second []*machine
}

func withTwoCells(t *testing.T, test func(*testing.T, twoCells)) {
	withSteered(t, 2, func(t *testing.T, s *steered) {
		c := twoCells{steered: s, admin: s.client("")}
		for _, m := range s.machines {
			if m.config.Self().Cell == 0 {
				c.first = append(c.first, m)
			} else {
				c.second = append(c.second, m)
			}
		}
		for i := 0; c.source == "" || s.machines[0].config.Map.CellFor(c.source) != 1; i++ {
			c.source = fmt.Sprint("db-", i)
		}
		test(t, c)
	})
}

func (c twoCells) cut() { split(c.first, c.second) }

func (c twoCells) mend() {
	join(c.first, c.second)
	time.Sleep(time.Minute)
	c.healthy()
}

// setPolicy keeps every backup for a time and locks each day's first for some years, or with no time removes the policy.
func (s *steered) setPolicy(keepAll time.Duration, lockYears uint32) {
	admin := s.client("")
	seen, err := admin.Policies(s.t.Context())
	require.NoError(s.t, err)
	rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(keepAll), Tiers: []*client.PolicyTier{{LockYears: lockYears}, {}, {}, {}}}
	if keepAll == 0 {
		rules = nil
	}
	_, err = admin.SetPolicy(s.t.Context(), seen, "p", rules)
	require.NoError(s.t, err)
	s.await("the policy has changed", func() bool {
		set, err := admin.Policies(s.t.Context())
		return err == nil && !set.Waiting()
	})
}

func (s *steered) requireRestorable(ids ...client.BackupID) {
	for _, id := range ids {
		require.NoError(s.t, s.client("").WriteTar(s.t.Context(), io.Discard, id, client.ReadOptions{}, nil))
	}
}

func TestR20_ACellThatIsCutFromCell0ExpiresNothingByItsOldPolicy(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		c.setPolicy(time.Second, 0)
		time.Sleep(time.Second)
		c.cut()
		c.setPolicy(0, 0)
		ids := []client.BackupID{c.save("east", c.source), c.save("west", c.source), c.save("east", c.source)}
		time.Sleep(time.Minute)
		c.mend()
		c.requireRestorable(ids...)
	})
}

func TestR20_AHoldThatHasNotReachedACellStopsItsRemovalsAndARepeatFinishesIt(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		ctx, id := t.Context(), c.save("east", c.source)
		brief, err := c.admin.Backup(ctx, noise(1, 9<<10), client.BackupOptions{Source: c.source, Keep: client.Span{Duration: 30 * time.Second}})
		require.NoError(t, err)
		c.cut()
		hold := func() error { _, err := c.admin.HoldSources(ctx, c.source, "inquest", "the coroner"); return err }
		require.ErrorIs(t, hold(), client.Unknown)
		require.ErrorIs(t, hold(), client.Unknown, "a repeat")
		_, err = c.admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)
		_, _, err = c.admin.Redact(ctx, id, []string{"data"})
		require.ErrorIs(t, err, client.Unavailable)
		time.Sleep(time.Minute)
		c.mend()
		require.ErrorContains(t, hold(), "already has a hold")
		_, err = c.admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		c.requireRestorable(id, brief.ID)
		holds := 0
		for event, err := range c.admin.Audit(ctx) {
			if require.NoError(t, err); event.Action == "hold" {
				holds++
			}
		}
		require.Equal(t, 1, holds)
	})
}

func TestR20_ARevocationOrAQuotaIsAcknowledgedOnlyOnceEveryCellHasIt(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		ctx, id := t.Context(), c.save("east", c.source)
		leaver := c.enrolled("leaver")
		c.cut()
		_, err := c.admin.Revoke(ctx, "leaver")
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorContains(t, err, "cell 1 of east, cell 1 of west")
		quota := client.Quota{Sources: c.source, Bytes: 20 << 10}
		require.ErrorIs(t, c.admin.SetQuota(ctx, quota), client.Unknown)
		_, err = leaver.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		join(c.first, c.second)
		c.await("a repeat succeeds", func() bool { _, err := c.admin.Revoke(ctx, "leaver"); return err == nil })
		require.ErrorIs(t, leaver.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.Denied)
		require.NoError(t, c.admin.SetQuota(ctx, quota))
		_, err = c.admin.Backup(ctx, noise(9, 100<<10), client.BackupOptions{Source: c.source})
		require.ErrorIs(t, err, client.Full)
		c.requireRestorable(id)
	})
}

func (s *steered) enrolled(name string) *client.Client {
	configs, err := s.client("").Issue(s.t.Context(), []client.Grant{{Name: name, Roles: vault.RoleRestore | vault.RoleCompliance}})
	require.NoError(s.t, err)
	made, err := client.New(configs[0], client.Options{Cache: client.NoCache{}, Network: &s.network})
	require.NoError(s.t, err)
	s.clients = append(s.clients, made)
	return made
}

// No news of the map reaches the second cell, which can still ask.
func TestR20_AnErasureIsJudgedByTheCurrentMap(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		ctx, first, second := t.Context(), c.save("east", c.source), c.save("west", c.source)
		leaver := c.enrolled("leaver")
		c.steer(func(h *heldCall) error {
			if h.method == "settings.enforce" || h.toCell && (h.method == "settings.notice" || h.method == "settings.fetch" && h.from.config.Self().Cell != 0) {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.send()
		})
		c.setPolicy(time.Hour, 7)
		_, err := c.admin.Erase(ctx, first)
		require.ErrorIs(t, err, client.Locked)
		_, err = c.admin.Revoke(ctx, "leaver")
		require.ErrorIs(t, err, client.Unknown)
		_, err = leaver.Erase(ctx, second)
		require.ErrorIs(t, err, client.Denied)
		c.requireRestorable(first, second)
	})
}

func TestR20_OneSitesCell0IsEnoughForARemoval(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		for _, away := range slices.Collect(slices.Chunk(c.first, len(c.first)/vault.Sites)) {
			id := c.save("east", c.source)
			split(away, c.second)
			_, err := c.admin.Erase(t.Context(), id)
			require.NoError(t, err)
			c.mend()
		}
	})
}

func TestR20_ANodeThatIsCutOffHidesNoChangeOfTheMap(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, lonely := t.Context(), s.machines[1]
		network := &narrowNetwork{Network: &s.network}
		network.only.Store(&lonely.config.Self().Address)
		split([]*machine{lonely}, slices.Delete(slices.Clone(s.machines), 1, 2))
		time.Sleep(10 * time.Second)
		require.NoError(t, s.client("").SetQuota(ctx, client.Quota{Sources: "*", Bytes: 1 << 30}), "a node that serves nothing holds no change up")

		stranded, id := s.clientOn("", network), vault.NewBackupID(1, 0, 1, 1)
		_, err := stranded.Quotas(ctx)
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorIs(t, stranded.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.Unavailable, "it cannot know that there is no such cell")
		_, err = stranded.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		network.only.Store(nil)
		quotas, err := stranded.Quotas(ctx)
		require.NoError(t, err)
		require.Len(t, quotas, 1)
		require.ErrorIs(t, stranded.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.NotFound)
	})
}
