package away_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (c twoSites) holdsOn(siteName string, id client.BackupID) (names []string) {
	c.T.Helper()
	l, err := c.Client(siteName).Describe(c.ctx, id)
	require.NoError(c.T, err)
	for _, hold := range l.Holds {
		names = append(names, hold.Name)
	}
	return names
}

// holdKind places and releases a hold named "court", on a backup or on its source, "records".
type holdKind struct {
	place, release func(context.Context, *client.Client, client.BackupID) error
}

var holdKinds = map[string]holdKind{
	"backup": {
		func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Hold(ctx, id, "court", "order 7")
			return err
		},
		func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Release(ctx, id, "court", "settled")
			return err
		},
	},
	"source": {
		func(ctx context.Context, c *client.Client, _ client.BackupID) error {
			_, err := c.HoldSources(ctx, "records*", "court", "order 7")
			return err
		},
		func(ctx context.Context, c *client.Client, _ client.BackupID) error {
			_, err := c.ReleaseSources(ctx, "records*", "court", "settled")
			return err
		},
	},
}

// eachHold runs a test for each kind of hold at each site, with a backup whose home is east's last cell.
func eachHold(t *testing.T, cells int, test func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID)) {
	for name, kind := range holdKinds {
		for at, siteName := range nodetest.SiteNames {
			t.Run(name+"/"+siteName, func(t *testing.T) {
				withSites(t, cells, func(t *testing.T, c twoSites) {
					source := "records"
					for int(c.Secrets.Map.CellFor(source)) != cells-1 {
						source += "s"
					}
					test(t, c, kind, vault.Site(at), c.Save("east", source))
				})
			})
		}
	}
}

func (c twoSites) erase(id client.BackupID) error {
	_, err := c.Client("").Erase(c.ctx, id)
	return err
}

func TestR26_AHoldNeedsOneSite(t *testing.T) {
	eachHold(t, 2, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		c.cut()
		officer, began := c.Client(nodetest.SiteNames[at]), time.Now()
		require.ErrorIs(t, kind.place(c.ctx, officer, id), client.OneSite)
		require.Less(t, time.Since(began), 2*time.Second)
		require.Equal(t, []string{"court"}, c.holdsOn(nodetest.SiteNames[at], id))
		require.ErrorIs(t, kind.release(c.ctx, c.Client(""), id), client.Unavailable)

		nodetest.Join(c.at(east), c.at(west))
		require.ErrorIs(t, c.erase(id), client.Locked)
		c.Healthy()
		for _, siteName := range nodetest.SiteNames {
			require.Equal(t, []string{"court"}, c.holdsOn(siteName, id))
		}
		require.NoError(t, kind.release(c.ctx, officer, id))
		require.NoError(t, c.erase(id))
		time.Sleep(nodetest.SettleTime)
		holds, err := officer.SourceHolds(c.ctx)
		require.NoError(t, err)
		require.Empty(t, holds)
		require.Equal(t, []int{1, 1}, []int{c.Recorded("east", "hold-alone"), c.Recorded("east", "hold")})
	})
}

func TestR26_AHoldReachesTheOtherSiteBeforeThatTakesPartInAChange(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		c.cut()
		require.ErrorIs(t, kind.place(c.ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		nodetest.Join(c.at(east), c.at(west))
		other := nodetest.SiteNames[at.Other()]
		c.Save(other, "laptop")
		c.stop(at)
		require.Equal(t, []string{"court"}, c.holdsOn(other, id))
	})
}

func TestR26_ASiteThatHasForgottenAHoldServesNothing(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.at(at))
		c.stop(at.Other())
		c.stop(at)
		c.BootAndSettle(c.at(at)) // a site that has restarted alone takes holds too
		require.ErrorIs(t, kind.place(c.ctx, c.Client(""), id), client.OneSite)
		rollBack()
		c.BootAndSettle(c.at(at))
		_, err := c.Client("").Describe(c.ctx, id)
		require.ErrorIs(t, err, client.Unavailable)
	})
}

func TestR26_AReleasedHoldDoesNotReturnWithOldDisks(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		c.stop(at.Other())
		require.ErrorIs(t, kind.place(c.ctx, c.Client(""), id), client.OneSite)
		c.stop(at)
		var images []*disktest.Disk
		for _, m := range c.at(at) {
			images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		c.Boot(c.Machines)
		c.Healthy()
		require.NoError(t, kind.release(c.ctx, c.Client(""), id))
		c.PutBack(c.at(at), images)
		c.BootAndSettle(c.at(at))
		require.NoError(t, c.erase(id))
	})
}

func TestR26_AHoldTellsOfARemovalThatWasUnderWay(t *testing.T) {
	for _, decided := range []bool{false, true} {
		t.Run(fmt.Sprint("decided ", decided), func(t *testing.T) {
			eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
				c.cutAtTheDecision(decided)
				require.ErrorIs(t, c.erase(id), client.Unknown)
				c.Steer(nil)

				err := kind.place(c.ctx, c.Client(nodetest.SiteNames[at]), id)
				knows := decided || at == east
				require.Equal(t, knows, strings.Contains(err.Error(), id.String()), err)
				if knows && strings.Contains(t.Name(), "backup") {
					require.ErrorIs(t, err, client.Unknown)
				} else {
					require.ErrorIs(t, err, client.OneSite)
				}
				c.heal()
				time.Sleep(nodetest.Patience)
				if decided {
					require.Empty(t, c.saved(""))
				} else {
					require.Equal(t, []string{"court"}, c.holdsOn("", id))
				}
			})
		})
	}
}

func asksForADecision(call *nodetest.HeldCall) bool {
	command, _ := call.Request.(*catalog.Command)
	return slices.ContainsFunc(command.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
}

// cutAtTheDecision cuts the link just after the twin has decided the next change, or just before.
func (c twoSites) cutAtTheDecision(decided bool) {
	c.Steer(func(call *nodetest.HeldCall) error {
		if !asksForADecision(call) {
			return call.Send()
		}
		if decided {
			_ = call.Send()
		}
		nodetest.Split(c.at(east), c.at(west))
		return vault.Errorf(vault.Unknown, "the link has failed")
	})
}

func TestR26_AHoldThatIsRepeatedAfterAReleaseInDoubtStands(t *testing.T) {
	for _, when := range []struct {
		at      string
		decided bool
	}{{"east", false}, {"east", true}, {"west", true}} {
		t.Run(fmt.Sprint(when), func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				kind, id := holdKinds["backup"], c.Save("east", "records")
				require.NoError(t, kind.place(c.ctx, c.Client(""), id))
				c.cutAtTheDecision(when.decided)
				require.ErrorIs(t, kind.release(c.ctx, c.Client("east"), id), client.Unknown)
				c.Steer(nil)
				c.cut()
				require.ErrorIs(t, kind.place(c.ctx, c.Client(when.at), id), client.OneSite)
				c.heal()
				time.Sleep(nodetest.SettleTime)
				want := []string{"court"}
				if !when.decided { // the release is cancelled, so the first hold stands too
					want = append(want, "court")
				}
				require.Equal(t, want, c.holdsOn("", id))
				require.ErrorIs(t, c.erase(id), client.Locked)
			})
		})
	}
}

func TestR26_AHoldOutlastsATwinThatDecidedItAndLostItsDisks(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		id := c.Save("east", "records")
		c.cut()
		require.ErrorIs(t, holdKinds["backup"].place(c.ctx, c.Client("east"), id), client.OneSite)
		c.Steer(func(call *nodetest.HeldCall) error {
			err := call.Send()
			if asksForADecision(call) {
				return vault.Errorf(vault.Unknown, "the answer was lost")
			}
			return err
		})
		nodetest.Join(c.at(east), c.at(west))
		time.Sleep(time.Minute)
		c.stop(west)
		for _, m := range c.at(west) {
			m.Disk = disktest.New()
		}
		c.Steer(nil)
		c.start(west)
		time.Sleep(nodetest.SettleTime)
		for _, at := range nodetest.SiteNames {
			require.Equal(t, []string{"court"}, c.holdsOn(at, id))
		}
		require.ErrorIs(t, c.erase(id), client.Locked)
	})
}
