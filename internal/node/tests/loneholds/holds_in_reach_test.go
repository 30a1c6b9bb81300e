package loneholds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF180_NothingExpiresUntilAHoldOnItsSourceHasHadItsChance(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx := t.Context()
		saved, err := c.Admin.Backup(ctx, nodetest.Text("a"), client.BackupOptions{Source: c.Source, Keep: client.Span{Duration: 30 * time.Second}})
		require.NoError(t, err)
		c.Halt(c.First)
		_, err = c.Admin.HoldSources(ctx, c.Source, "court", "order 7")
		require.ErrorIs(t, err, client.Unavailable)
		time.Sleep(time.Minute)
		c.BootAndSettle(c.First)
		time.Sleep(nodetest.SettleTime)
		_, err = c.Admin.HoldSources(ctx, c.Source, "court", "order 7")
		require.NoError(t, err)
		require.Equal(t, []string{"court"}, nodetest.TwoSites{Steered: c.Steered, Ctx: ctx}.HoldsOn("", saved.ID))

		_, err = c.Admin.ReleaseSources(ctx, c.Source, "court", "settled")
		require.NoError(t, err)
		c.Await("the backup expires", func() bool { return len(nodetest.Collect(t, c.Admin.List(ctx, c.Source))) == 0 })
	})
}

func TestF180_AHoldReachesItsSourcesCellWhileTheFirstCellsAreCutApart(t *testing.T) {
	for _, isolated := range []bool{false, true} {
		t.Run(map[bool]string{false: "from each other", true: "and one from all others"}[isolated], func(t *testing.T) {
			t.Parallel()
			nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
				ctx, half := t.Context(), len(c.First)/2
				saved, err := c.Admin.Backup(ctx, nodetest.Text("a"), client.BackupOptions{Source: c.Source, Keep: client.Span{Duration: 90 * time.Second}})
				require.NoError(t, err)
				due := time.Now().Add(2 * time.Minute)
				if nodetest.Split(c.First[:half], c.First[half:]); isolated {
					nodetest.Split(c.First[:half], c.Second)
				}
				time.Sleep(nodetest.SettleTime)
				for _, m := range c.First[half:] { // so that the client turns to east first
					m.Process.Ailing.Store(&nodetest.Ailment{Delay: 50 * time.Millisecond})
				}
				_, err = c.Client("").HoldSources(ctx, c.Source, "court", "order 7")
				require.ErrorIs(t, err, client.OneSite)
				time.Sleep(time.Until(due))
				require.Equal(t, []string{"court"}, nodetest.TwoSites{Steered: c.Steered, Ctx: ctx}.HoldsOn("", saved.ID))
			})
		})
	}
}

func TestF180_ACellThatIsDownStopsNoHoldOnAnothersSource(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, source := t.Context(), "records"
		for c.Secrets.Map.CellFor(source) != 0 {
			source += "s"
		}
		saved, err := c.Admin.Backup(ctx, nodetest.Text("a"), client.BackupOptions{Source: source, Keep: client.Span{Duration: 2 * time.Minute}})
		require.NoError(t, err)
		due := time.Now().Add(150 * time.Second)
		c.Halt(c.Second)
		_, err = c.Admin.HoldSources(ctx, source, "court", "order 7")
		time.Sleep(time.Until(due))
		c.Boot(c.Second)
		c.Healthy()
		require.Equal(t, []string{"court"}, nodetest.TwoSites{Steered: c.Steered, Ctx: ctx}.HoldsOn("", saved.ID))
		require.ErrorIs(t, err, client.Unknown, "one cell did not have it yet")
	})
}

func TestF181_AHoldStandsAlthoughTheOtherSiteHasReleasedOneOfItsName(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		kind, id := nodetest.HoldKinds["source"], c.Save("east", "records")
		require.NoError(t, kind.Place(c.Ctx, c.Client(""), id))
		c.CutAtTheNextMap()
		require.ErrorIs(t, kind.Release(c.Ctx, c.Client("east"), id), client.Unknown)
		c.Steer(nil)
		c.StopSite(nodetest.East)
		require.Equal(t, []string{"court"}, c.HoldsOn("west", id))
		placed := kind.Place(c.Ctx, c.Client("west"), id)
		c.Boot(c.At(nodetest.East))
		c.Heal()
		require.ErrorIs(t, c.Erase(id), client.Locked, "the hold had said: %v", placed)
		require.ErrorIs(t, placed, client.OneSite)
	})
}

func TestF182_NothingIsRemovedWhileOnlySilentNodesMayHaveALostHold(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		ids := []client.BackupID{c.Save("east", "records"), c.Save("west", "records")}
		unheld := c.Save("east", "web")
		expiring, err := c.Client("west").Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "records", Keep: client.Span{Duration: time.Minute}})
		require.NoError(t, err)
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.Cut()
		missed, keepers := c.At(nodetest.East)[:6], c.At(nodetest.East)[6:]
		holdWithout(c, missed)
		rollBack()
		c.Boot(missed)
		nodetest.Join(missed, c.At(nodetest.West))
		time.Sleep(2 * time.Minute)
		for _, id := range ids {
			require.ErrorIs(t, c.Erase(id), client.Unavailable)
		}
		c.Boot(keepers)
		c.Heal()
		require.NoError(t, c.Erase(unheld))
		for _, id := range append(ids, expiring.ID) {
			require.ErrorIs(t, c.Erase(id), client.Locked)
		}
	})
}

func TestF222_AnEmptiedStateFolderVouchesForNoLostHold(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		id, unheld := c.Save("east", "records"), c.Save("east", "web")
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.Cut()
		missed, keepers := c.At(nodetest.East)[:6], c.At(nodetest.East)[6:]
		holdWithout(c, missed)
		rollBack()
		c.LoseStateFolders(keepers[:1])
		started := slices.Concat(missed, keepers[:1])
		c.Boot(started)
		nodetest.Join(started, c.At(nodetest.West))
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, c.Erase(id), client.Unavailable)
		c.Boot(keepers[1:])
		c.Heal()
		require.NoError(t, c.Erase(unheld))
		require.ErrorIs(t, c.Erase(id), client.Locked)
	})
}

// holdWithout has east hold sources alone, while some of its nodes get no copy.
func holdWithout(c nodetest.TwoSites, missed []*nodetest.Machine) {
	c.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == "rebuild.raise" && slices.ContainsFunc(missed, func(m *nodetest.Machine) bool { return m.Config.Self().NodeID() == call.Node }) {
			return vault.Errorf(vault.Unavailable, "refused by the test")
		}
		return call.Send()
	})
	defer c.Steer(nil)
	require.ErrorIs(c.T, nodetest.HoldKinds["source"].Place(c.Ctx, c.Client("east"), client.BackupID{}), client.OneSite)
}

func TestF225_ASourcesTrailHasALoneHoldOnAPattern(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Save("east", "records")
		c.Cut()
		holdWithout(c, nil)
		events := nodetest.Collect(t, c.Client("east").Audit(c.Ctx))
		i := slices.IndexFunc(events, func(e *client.AuditEvent) bool { return e.Action == "hold-alone" })
		require.GreaterOrEqual(t, i, 0)
		require.True(t, events[i].Concerns("records"))
		require.False(t, events[i].Concerns("web"))
	})
}

func TestF183_ARevocationThatGoesToBothSidesOfACutSparesWhatEachHadParked(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)
		c.Cut()
		parked := []client.BackupID{c.ParkAs(laptop[nodetest.East], 1), c.ParkAs(laptop[nodetest.West], 2)}
		require.ErrorIs(t, c.Revoke(""), client.OneSite)
		c.Heal()
		require.ElementsMatch(t, parked, c.Saved(""))
	})
}

func TestF194_ThePauseInExpiryOutlastsTheDisksOfTheSiteThatCountedIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		saved, err := c.Client("").Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "records", Keep: client.Span{Duration: 10 * time.Second}})
		require.NoError(t, err)
		c.StopSite(nodetest.West)
		time.Sleep(2 * time.Minute)
		c.BootAndSettle(c.At(nodetest.West))
		c.Halt(c.At(nodetest.East))
		c.SwapData(c.At(nodetest.East), nil)
		c.StartSite(nodetest.East)
		time.Sleep(2 * nodetest.SettleTime)
		c.Must(c.Client("").Lock(c.Ctx, saved.ID, client.Span{Years: 1}))
	})
}
