package loneholds_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR26_AHoldNeedsOneSite(t *testing.T) {
	nodetest.EachHold(t, 2, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		c.Cut()
		officer, began := c.Client(nodetest.SiteNames[at]), time.Now()
		require.ErrorIs(t, kind.Place(c.Ctx, officer, id), client.OneSite)
		require.Less(t, time.Since(began), 2*time.Second)
		require.Equal(t, []string{"court"}, c.HoldsOn(nodetest.SiteNames[at], id))
		require.ErrorIs(t, kind.Release(c.Ctx, c.Client(""), id), client.Unavailable)

		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		require.ErrorIs(t, c.Erase(id), client.Locked)
		c.Healthy()
		for _, siteName := range nodetest.SiteNames {
			require.Equal(t, []string{"court"}, c.HoldsOn(siteName, id))
		}
		require.NoError(t, kind.Release(c.Ctx, officer, id))
		require.NoError(t, c.Erase(id))
		time.Sleep(nodetest.SettleTime)
		holds, err := officer.SourceHolds(c.Ctx)
		require.NoError(t, err)
		require.Empty(t, holds)
		require.Equal(t, []int{1, 1}, []int{c.Recorded("east", "hold-alone"), c.Recorded("east", "hold")})
	})
}

func TestR26_AHoldReachesTheOtherSiteBeforeThatTakesPartInAChange(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		other := nodetest.SiteNames[at.Other()]
		c.Save(other, "laptop")
		c.StopSite(at)
		require.Equal(t, []string{"court"}, c.HoldsOn(other, id))
	})
}

func TestR26_ASiteThatHasForgottenAHoldServesNothing(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.At(at))
		c.StopSite(at.Other())
		c.StopSite(at)
		c.BootAndSettle(c.At(at)) // a site that has restarted alone takes holds too
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(""), id), client.OneSite)
		rollBack()
		c.BootAndSettle(c.At(at))
		_, err := c.Client("").Describe(c.Ctx, id)
		require.ErrorIs(t, err, client.Unavailable)
	})
}

func TestR26_AReleasedHoldDoesNotReturnWithOldDisks(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		c.StopSite(at.Other())
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(""), id), client.OneSite)
		c.StopSite(at)
		var images []*disktest.Disk
		for _, m := range c.At(at) {
			images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		c.Boot(c.Machines)
		c.Healthy()
		require.NoError(t, kind.Release(c.Ctx, c.Client(""), id))
		c.PutBack(c.At(at), images)
		c.BootAndSettle(c.At(at))
		require.NoError(t, c.Erase(id))
	})
}

func TestNR1_OldDisksWithALoneHoldOutliveTheKeepOfAnErasedBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east := c.Client("east")
		saved, err := east.Backup(c.Ctx, nodetest.Text("dump"), client.BackupOptions{Source: "db", Keep: client.Span{Duration: 10 * time.Minute}})
		require.NoError(t, err)
		c.StopSite(nodetest.West)
		_, err = east.Hold(c.Ctx, saved.ID, "court", "a case")
		require.ErrorIs(t, err, client.OneSite)
		c.StopSite(nodetest.East)
		var images []*disktest.Disk
		for _, m := range c.At(nodetest.East) {
			images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		c.Boot(c.Machines)
		c.Healthy()
		_, err = east.Release(c.Ctx, saved.ID, "court", "closed")
		require.NoError(t, err)
		require.NoError(t, c.Erase(saved.ID))
		c.PutBack(c.At(nodetest.East), images)
		c.BootAndSettle(c.At(nodetest.East))
		time.Sleep(12*time.Minute + time.Duration(c.Secrets.Map.Settings.MaxSkew))
		c.Healthy()
		_, err = east.Backup(c.Ctx, nodetest.Text("dump"), client.BackupOptions{Source: "db"})
		require.NoError(t, err)
	})
}

func TestR26_AHoldTellsOfARemovalThatWasUnderWay(t *testing.T) {
	for _, decided := range []bool{false, true} {
		t.Run(fmt.Sprint("decided ", decided), func(t *testing.T) {
			nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
				c.CutAtTheDecision(decided)
				require.ErrorIs(t, c.Erase(id), client.Unknown)
				c.Steer(nil)

				err := kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id)
				knows := decided || at == nodetest.East
				require.Equal(t, knows, strings.Contains(err.Error(), id.String()), err)
				if knows && strings.Contains(t.Name(), "backup") {
					require.ErrorIs(t, err, client.Unknown)
				} else {
					require.ErrorIs(t, err, client.OneSite)
				}
				c.Heal()
				time.Sleep(nodetest.Patience)
				if decided {
					require.Empty(t, c.Saved(""))
				} else {
					require.Equal(t, []string{"court"}, c.HoldsOn("", id))
				}
			})
		})
	}
}

func TestR26_AHoldThatIsRepeatedAfterAReleaseInDoubtStands(t *testing.T) {
	for _, when := range []struct {
		at      string
		decided bool
	}{{"east", false}, {"east", true}, {"west", true}} {
		t.Run(fmt.Sprint(when), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				kind, id := nodetest.HoldKinds["backup"], c.Save("east", "records")
				require.NoError(t, kind.Place(c.Ctx, c.Client(""), id))
				c.CutAtTheDecision(when.decided)
				require.ErrorIs(t, kind.Release(c.Ctx, c.Client("east"), id), client.Unknown)
				c.Steer(nil)
				c.Cut()
				require.ErrorIs(t, kind.Place(c.Ctx, c.Client(when.at), id), client.OneSite)
				c.Heal()
				time.Sleep(nodetest.SettleTime)
				want := []string{"court"}
				if !when.decided { // the release is cancelled, so the first hold stands too
					want = append(want, "court")
				}
				require.Equal(t, want, c.HoldsOn("", id))
				require.ErrorIs(t, c.Erase(id), client.Locked)
			})
		})
	}
}

func TestR26_AHoldOutlastsATwinThatDecidedItAndLostItsDisks(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "records")
		c.Cut()
		require.ErrorIs(t, nodetest.HoldKinds["backup"].Place(c.Ctx, c.Client("east"), id), client.OneSite)
		c.Steer(func(call *nodetest.HeldCall) error {
			err := call.Send()
			if nodetest.AsksForADecision(call) {
				return vault.Errorf(vault.Unknown, "the answer was lost")
			}
			return err
		})
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		time.Sleep(time.Minute)
		c.StopSite(nodetest.West)
		for _, m := range c.At(nodetest.West) {
			m.Disk = disktest.New()
		}
		c.Steer(nil)
		c.StartSite(nodetest.West)
		time.Sleep(nodetest.SettleTime)
		for _, at := range nodetest.SiteNames {
			require.Equal(t, []string{"court"}, c.HoldsOn(at, id))
		}
		require.ErrorIs(t, c.Erase(id), client.Locked)
	})
}
