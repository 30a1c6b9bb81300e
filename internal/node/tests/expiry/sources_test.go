//go:build unix

package expiry_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func madeByAnOldRelease(m *site.Map) { m.Settings.SourcesUnmoved = false }

// clientOfOneCell returns a client that knows of no second cell.
func clientOfOneCell(s *nodetest.Steered) *client.Client {
	cfg, err := s.Secrets.Client(vault.Identity{Name: "early", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(s.T, err)
	cfg.Map = cfg.Map.CloneVT()
	cfg.Map.Cells[1].Joining = true // as it was before release 0.3.0 added the cell
	early, err := client.New(cfg, client.Options{Cache: client.NoCache{}, Network: &s.Network})
	require.NoError(s.T, err)
	return early
}

func TestR17_ABackupIsComparedWithThoseInTheCellThatItsSourceHadBefore(t *testing.T) {
	nodetest.WithSteeredMap(t, 2, madeByAnOldRelease, func(t *testing.T, s *nodetest.Steered) {
		early := clientOfOneCell(s)
		defer early.Close()
		moved := 0
		for i := range 6 {
			options := client.BackupOptions{Source: fmt.Sprint("db-", i)}
			whole, err := early.Backup(t.Context(), nodetest.Noise(1, 9<<10), options)
			require.NoError(t, err)
			stub, err := s.Client("").Backup(t.Context(), nodetest.Noise(1, 6), options)
			require.NoError(t, err)
			require.EqualValues(t, 9<<10, stub.ShrunkFrom, options.Source)
			if stub.ID.Cell() != whole.ID.Cell() {
				moved++
			}
		}
		require.NotZero(t, moved)
	})
}

func TestFirstBackupsStopAskingOtherCellsOnceNoneHasAMovedSource(t *testing.T) {
	nodetest.WithTwoCellsMap(t, madeByAnOldRelease, func(t *testing.T, c nodetest.TwoCells) {
		var asked atomic.Int64
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "twin.precedent" {
				asked.Add(1)
			}
			return call.Send()
		})
		early := clientOfOneCell(c.Steered)
		defer early.Close()
		moved, err := early.Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: c.Source})
		require.NoError(t, err)
		asksAfterFinish := func() bool {
			_, err := c.Admin.FinishUpgrade(t.Context())
			require.NoError(t, err)
			time.Sleep(nodetest.SettleTime)
			asked.Store(0)
			_, err = c.Admin.Erase(t.Context(), c.Save("", c.Source))
			require.NoError(t, err)
			return asked.Load() > 0
		}
		require.True(t, asksAfterFinish())
		_, err = c.Admin.Erase(t.Context(), moved.ID)
		require.NoError(t, err)
		require.False(t, asksAfterFinish())
	})
}

func TestAGlobForSourcesIsFollowedOrRefused(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		for _, source := range []string{"web1", "web2", "db", "what?"} {
			s.Save("", source)
		}
		for glob, want := range map[string][]string{"web*": {"web1", "web2"}, "{db,web2}": {"web2", "db"}, "what?": {"what?"}} {
			var sources []string
			require.NoError(t, admin.Find(ctx, "data", client.FindOptions{Source: glob}, func(l *client.Listing, _ *client.Entry) error {
				sources = append(sources, l.Source)
				return nil
			}))
			require.Equal(t, want, sources)
		}
		for pattern, want := range map[string]vault.Kind{"web?": client.Invalid, "web1,web2": client.Invalid, "[wd]*": client.Invalid, "what?": 0, "later*": 0} {
			seen, err := admin.Policies(ctx)
			require.NoError(t, err)
			rules := &client.PolicyRules{Sources: []string{pattern}, Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			draft := seen.CloneVT()
			require.NoError(t, draft.Propose("p", &policy.Pending{Rules: rules}))
			for _, failure := range admin.PreviewPolicies(ctx, draft) {
				err = failure
			}
			require.Equal(t, want, client.KindOf(err), pattern)
			_, err = admin.SetPolicy(ctx, seen, "p", rules)
			require.Equal(t, want, client.KindOf(err), pattern)
			require.Equal(t, want, client.KindOf(admin.SetQuota(ctx, client.Quota{Sources: pattern, Bytes: 1 << 30})), pattern)
			time.Sleep(time.Minute) // the change takes effect, and moves the revision
		}
	})
}

func TestAQuotaCountsEveryCellOfASplitSource(t *testing.T) {
	nodetest.WithTwoCellsMap(t, madeByAnOldRelease, func(t *testing.T, c nodetest.TwoCells) {
		ctx, early, options := t.Context(), clientOfOneCell(c.Steered), client.BackupOptions{Source: c.Source}
		defer early.Close()
		first, err := early.Backup(ctx, nodetest.Noise(1, 300<<10), options)
		require.NoError(t, err)
		require.NotEqual(t, first.ID.Cell(), c.Save("", c.Source).Cell())
		require.NoError(t, c.Admin.SetQuota(ctx, client.Quota{Sources: "*", Bytes: 400 << 10}))
		_, err = c.Admin.Backup(ctx, nodetest.Noise(2, 200<<10), options)
		require.ErrorContains(t, err, "over its quota")

		_, err = c.Admin.Backup(ctx, nodetest.Noise(3, 20<<10), options)
		require.NoError(t, err)
		used, err := c.Admin.Usage(ctx, c.Source)
		require.NoError(t, err)
		require.EqualValues(t, 3, used.Backups)
		require.Greater(t, used.Bytes, uint64(320<<10))
		_, err = c.Admin.Backup(ctx, nodetest.Noise(2, 200<<10), options)
		require.ErrorContains(t, err, "over its quota")

		_, err = c.Admin.Erase(ctx, first.ID)
		require.NoError(t, err)
		_, err = c.Admin.Backup(ctx, nodetest.Noise(2, 200<<10), options)
		require.NoError(t, err)
	})
}
