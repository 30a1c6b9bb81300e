//go:build unix

package changes_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func cut(c nodetest.TwoCells) { nodetest.Split(c.First, c.Second) }

func mend(c nodetest.TwoCells) {
	nodetest.Join(c.First, c.Second)
	time.Sleep(time.Minute)
	c.Healthy()
}

func requireRestorable(s *nodetest.Steered, ids ...client.BackupID) {
	for _, id := range ids {
		require.NoError(s.T, s.Client("").WriteTar(s.T.Context(), io.Discard, id, client.ReadOptions{}, nil))
	}
}

func TestR20_ACellThatIsCutFromCell0ExpiresNothingByItsOldPolicy(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		c.SetPolicy(time.Second, 0)
		time.Sleep(time.Second)
		cut(c)
		c.SetPolicy(0, 0)
		ids := []client.BackupID{c.Save("east", c.Source), c.Save("west", c.Source), c.Save("east", c.Source)}
		time.Sleep(time.Minute)
		mend(c)
		requireRestorable(c.Steered, ids...)
	})
}

func TestR20_AHoldThatHasNotReachedACellStopsItsRemovalsAndARepeatFinishesIt(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, id := t.Context(), c.Save("east", c.Source)
		brief, err := c.Admin.Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: c.Source, Keep: client.Span{Duration: 30 * time.Second}})
		require.NoError(t, err)
		cut(c)
		hold := func() error { _, err := c.Admin.HoldSources(ctx, c.Source, "inquest", "the coroner"); return err }
		require.ErrorIs(t, hold(), client.Unknown)
		require.ErrorIs(t, hold(), client.Unknown, "a repeat")
		_, err = c.Admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)
		_, _, err = c.Admin.Redact(ctx, id, []string{"data"})
		require.ErrorIs(t, err, client.Unavailable)
		time.Sleep(time.Minute)
		mend(c)
		require.ErrorContains(t, hold(), "already has a hold")
		_, err = c.Admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		requireRestorable(c.Steered, id, brief.ID)
		var refused []bool
		for event, err := range c.Admin.Audit(ctx) {
			if require.NoError(t, err); event.Action == "hold" {
				refused = append(refused, event.Refused != "")
			}
		}
		require.ElementsMatch(t, []bool{false, true}, refused, "the hold once, and the refusal of its last repeat")
	})
}

func TestR20_ARepeatSaysThatThereIsNoHoldOrQuotaOnlyOnceEveryCellKnows(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, id := t.Context(), c.Save("east", c.Source)
		release := func() error { _, err := c.Admin.ReleaseSources(ctx, c.Source, "inquest", "over"); return err }
		require.ErrorIs(t, release(), client.NotFound)
		_, err := c.Admin.HoldSources(ctx, c.Source, "inquest", "the coroner")
		require.NoError(t, err)
		require.NoError(t, c.Admin.SetQuota(ctx, client.Quota{Sources: "*", Bytes: 1 << 30}))
		nodetest.Split(c.First, c.Second)
		for try, answer := range []client.Kind{client.Unknown, client.Unavailable} {
			require.ErrorIs(t, release(), answer, try)
			require.ErrorIs(t, c.Admin.RemoveQuota(ctx, "*"), client.Unknown, try)
		}
		nodetest.Join(c.First, c.Second)
		c.Await("a repeat ends", func() bool { return client.KindOf(release()) == client.NotFound })
		_, err = c.Admin.Erase(ctx, id)
		require.NoError(t, err)
		require.ErrorIs(t, c.Admin.RemoveQuota(ctx, "*"), client.NotFound)
		require.Equal(t, 1, c.Recorded("east", "release"))
		require.Equal(t, 2, c.Recorded("east", "quota"))
	})
}

func TestR20_AMisspeltReleaseNeverSucceedsThoughACellComesBackMeanwhile(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		c.Save("east", c.Source)
		_, err := c.Admin.HoldSources(t.Context(), c.Source, "inquest", "the coroner")
		require.NoError(t, err)
		nodetest.Split(c.First, c.Second)
		defer time.AfterFunc(8*time.Second, func() { nodetest.Join(c.First, c.Second) }).Stop() // just after the first wait for it
		_, err = c.Admin.ReleaseSources(t.Context(), c.Source, "inqeust", "over")
		require.Contains(t, []client.Kind{client.NotFound, client.Unavailable}, client.KindOf(err), err)
	})
}

func TestR20_ARevocationOrAQuotaIsAcknowledgedOnlyOnceEveryCellHasIt(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, id := t.Context(), c.Save("east", c.Source)
		leaver := enrolled(c.Steered, "leaver")
		cut(c)
		_, err := c.Admin.Revoke(ctx, "leaver")
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorContains(t, err, "cell 1 of east, cell 1 of west")
		quota := client.Quota{Sources: c.Source, Bytes: 20 << 10}
		require.ErrorIs(t, c.Admin.SetQuota(ctx, quota), client.Unknown)
		_, err = leaver.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		nodetest.Join(c.First, c.Second)
		c.Await("a repeat succeeds", func() bool { _, err := c.Admin.Revoke(ctx, "leaver"); return err == nil })
		require.ErrorIs(t, leaver.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.Denied)
		require.NoError(t, c.Admin.SetQuota(ctx, quota))
		_, err = c.Admin.Backup(ctx, nodetest.Noise(9, 100<<10), client.BackupOptions{Source: c.Source})
		require.ErrorIs(t, err, client.Full)
		requireRestorable(c.Steered, id)
	})
}

func enrolled(s *nodetest.Steered, name string) *client.Client {
	configs, err := s.Client("").Issue(s.T.Context(), []client.Grant{{Name: name, Roles: vault.RoleRestore | vault.RoleCompliance}})
	require.NoError(s.T, err)
	made, err := client.New(configs[0], client.Options{Cache: client.NoCache{}, Network: &s.Network})
	require.NoError(s.T, err)
	s.Clients = append(s.Clients, made)
	return made
}

// No news of the map reaches the second cell, which can still ask.
func TestR20_AnErasureIsJudgedByTheCurrentMap(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, first, second := t.Context(), c.Save("east", c.Source), c.Save("west", c.Source)
		leaver := enrolled(c.Steered, "leaver")
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "settings.enforce" || h.ToCell && (h.Method == "settings.notice" || h.Method == "settings.fetch" && h.From.Config.Self().Cell != 0) {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.Send()
		})
		c.SetPolicy(time.Hour, 7)
		_, err := c.Admin.Erase(ctx, first)
		require.ErrorIs(t, err, client.Locked)
		_, err = c.Admin.Revoke(ctx, "leaver")
		require.ErrorIs(t, err, client.Unknown)
		_, err = leaver.Erase(ctx, second)
		require.ErrorIs(t, err, client.Denied)
		requireRestorable(c.Steered, first, second)
	})
}

func TestR20_OneSitesCell0IsEnoughForARemoval(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		for _, away := range slices.Collect(slices.Chunk(c.First, len(c.First)/vault.Sites)) {
			id := c.Save("east", c.Source)
			nodetest.Split(away, c.Second)
			_, err := c.Admin.Erase(t.Context(), id)
			require.NoError(t, err)
			mend(c)
		}
	})
}

func TestR20_ANodeThatIsCutOffHidesNoChangeOfTheMap(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, lonely := t.Context(), s.Machines[1]
		network := &nodetest.NarrowNetwork{Network: &s.Network}
		network.Only.Store(&lonely.Config.Self().Address)
		nodetest.Split([]*nodetest.Machine{lonely}, slices.Delete(slices.Clone(s.Machines), 1, 2))
		time.Sleep(10 * time.Second)
		require.NoError(t, s.Client("").SetQuota(ctx, client.Quota{Sources: "*", Bytes: 1 << 30}), "a node that serves nothing holds no change up")

		stranded, id := s.ClientOn("", network), vault.NewBackupID(1, 0, 1, 1)
		_, err := stranded.Quotas(ctx)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = stranded.Policies(ctx)
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorIs(t, stranded.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.Unavailable, "it cannot know that there is no such cell")
		_, err = stranded.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		network.Only.Store(nil)
		quotas, err := stranded.Quotas(ctx)
		require.NoError(t, err)
		require.Len(t, quotas, 1)
		require.ErrorIs(t, stranded.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil), client.NotFound)
	})
}
