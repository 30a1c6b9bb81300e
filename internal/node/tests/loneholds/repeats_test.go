package loneholds_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF320_ARepeatedLoneHoldStandsAlthoughTheFirstWasReleased(t *testing.T) {
	holdAgainAfterRelease(t, "alice")
}

func TestF320_SoDoesAnotherOfficersHoldOfThatName(t *testing.T) { holdAgainAfterRelease(t, "bob") }

func holdAgainAfterRelease(t *testing.T, second string) {
	nodetest.WithSites(t, 2, func(t *testing.T, c nodetest.TwoSites) {
		kind, id := nodetest.HoldKinds["source"], c.Save("east", "records")
		alice := c.Issue("alice", client.RoleCompliance)
		again := alice
		if second != "alice" {
			again = c.Issue(second, client.RoleCompliance)
		}
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, alice[nodetest.West], id), client.OneSite)
		// The map takes the hold over, but west never hears that every cell has it, and so keeps its row.
		var releasing atomic.Bool
		c.Steer(func(call *nodetest.HeldCall) error {
			if change, _ := call.Request.(*settings.Command); change.GetBase() != 0 && releasing.Load() {
				nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
			}
			if holds, _ := call.Request.(*cases.SealedHolds); call.FromSite(nodetest.West) && (holds.GetRevision() > 0 || call.Method == "twin.merge-holds") {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		time.Sleep(nodetest.SettleTime)
		require.Equal(t, []string{"court"}, c.HoldsOn("east", id))
		releasing.Store(true)
		require.ErrorIs(t, kind.Release(c.Ctx, alice[nodetest.East], id), client.Unknown)
		c.Steer(nil)
		c.StopSite(nodetest.East)
		require.ErrorIs(t, kind.Place(c.Ctx, again[nodetest.West], id), client.OneSite)
		c.Boot(c.At(nodetest.East))
		c.Heal()
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, c.Erase(id), client.Locked)
		require.NoError(t, kind.Release(c.Ctx, again[nodetest.East], id))
		require.NoError(t, c.Erase(id))
	})
}

func TestF320_RepeatsInOneCutLeaveOneHold(t *testing.T) {
	nodetest.EachHold(t, 2, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		c.Cut()
		for range 3 {
			require.ErrorIs(t, kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
			require.Equal(t, []string{"court"}, c.HoldsOn(nodetest.SiteNames[at], id))
		}
		c.Heal()
		time.Sleep(nodetest.SettleTime)
		require.Equal(t, []string{"court"}, c.HoldsOn(nodetest.SiteNames[at.Other()], id))
	})
}

func TestF222_ANodeThatKeptRunningVouchesForNoEmptiedStateFolder(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		id, east := c.Save("east", "records"), c.At(nodetest.East)
		missed, running, keepers := east[:5], east[5:6], east[6:]
		others := slices.Concat(missed, keepers)
		nodetest.Split(running, others) // first, so that its log is not ahead of the old disks
		c.Cut()
		old := &nodetest.ErasedSince{Cluster: c.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
		for _, m := range others {
			old.Images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
		}
		holdWithout(c, east[:6])
		c.Halt(others)
		old.PutBack(others)
		c.LoseStateFolders(keepers[:1])
		started := slices.Concat(missed, keepers[:1])
		c.Boot(started)
		nodetest.Join(started, running)
		nodetest.Join(east[:7], c.At(nodetest.West))
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, c.Erase(id), client.Unavailable)
		c.Boot(keepers[1:])
		nodetest.Join(keepers, running)
		c.Heal()
		require.ErrorIs(t, c.Erase(id), client.Locked)
	})
}
