package away_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/settings"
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
		require.Equal(t, []string{"court"}, twoSites{c.Steered, ctx}.holdsOn("", saved.ID))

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
				require.Equal(t, []string{"court"}, twoSites{c.Steered, ctx}.holdsOn("", saved.ID))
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
		require.Equal(t, []string{"court"}, twoSites{c.Steered, ctx}.holdsOn("", saved.ID))
		require.ErrorIs(t, err, client.Unknown, "one cell did not have it yet")
	})
}

// cutAtTheNextMap cuts the link just as the first site logs a change to the map.
func (c twoSites) cutAtTheNextMap() {
	c.Steer(func(call *nodetest.HeldCall) error {
		if change, _ := call.Request.(*settings.Command); change.GetBase() != 0 {
			nodetest.Split(c.at(east), c.at(west))
		}
		return call.Send()
	})
}

func TestF181_AHoldStandsAlthoughTheOtherSiteHasReleasedOneOfItsName(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		kind, id := holdKinds["source"], c.Save("east", "records")
		require.NoError(t, kind.place(c.ctx, c.Client(""), id))
		c.cutAtTheNextMap()
		require.ErrorIs(t, kind.release(c.ctx, c.Client("east"), id), client.Unknown)
		c.Steer(nil)
		c.stop(east)
		require.Equal(t, []string{"court"}, c.holdsOn("west", id))
		placed := kind.place(c.ctx, c.Client("west"), id)
		c.Boot(c.at(east))
		c.heal()
		require.ErrorIs(t, c.erase(id), client.Locked, "the hold had said: %v", placed)
		require.ErrorIs(t, placed, client.OneSite)
	})
}

func TestF182_NothingIsRemovedWhileOnlySilentNodesMayHaveALostHold(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		c := twoSites{s, t.Context()}
		ids := []client.BackupID{c.Save("east", "records"), c.Save("west", "records")}
		unheld := c.Save("east", "web")
		expiring, err := c.Client("west").Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "records", Keep: client.Span{Duration: time.Minute}})
		require.NoError(t, err)
		rollBack := c.Snapshot(c.at(east))
		c.cut()
		missed, keepers := c.at(east)[:6], c.at(east)[6:]
		c.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "rebuild.raise" && slices.ContainsFunc(missed, func(m *nodetest.Machine) bool { return m.Config.Self().NodeID() == call.Node }) {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		require.ErrorIs(t, holdKinds["source"].place(c.ctx, c.Client("east"), unheld), client.OneSite)
		c.Steer(nil)
		rollBack()
		c.Boot(missed)
		nodetest.Join(missed, c.at(west))
		time.Sleep(2 * time.Minute)
		for _, id := range ids {
			require.ErrorIs(t, c.erase(id), client.Unavailable)
		}
		c.Boot(keepers)
		c.heal()
		require.NoError(t, c.erase(unheld))
		for _, id := range append(ids, expiring.ID) {
			require.ErrorIs(t, c.erase(id), client.Locked)
		}
	})
}

func TestF183_ARevocationThatGoesToBothSidesOfACutSparesWhatEachHadParked(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)
		c.cut()
		parked := []client.BackupID{c.parkAs(laptop[east], 1), c.parkAs(laptop[west], 2)}
		require.ErrorIs(t, c.revoke(""), client.OneSite)
		c.heal()
		require.ElementsMatch(t, parked, c.saved(""))
	})
}

func TestF194_ThePauseInExpiryOutlastsTheDisksOfTheSiteThatCountedIt(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		saved, err := c.Client("").Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "records", Keep: client.Span{Duration: 10 * time.Second}})
		require.NoError(t, err)
		c.stop(west)
		time.Sleep(2 * time.Minute)
		c.BootAndSettle(c.at(west))
		c.Halt(c.at(east))
		c.SwapData(c.at(east), nil)
		c.start(east)
		time.Sleep(2 * nodetest.SettleTime)
		c.must(c.Client("").Lock(c.ctx, saved.ID, client.Span{Years: 1}))
	})
}
