package away_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (c twoSites) parkAs(laptop *client.Client, seed uint64) client.BackupID {
	c.T.Helper()
	result, err := laptop.Backup(c.ctx, nodetest.Noise(seed, 1<<10), client.BackupOptions{Source: "laptop", Park: true})
	require.ErrorIs(c.T, err, client.OneSite)
	return result.ID
}

func (c twoSites) revoke(siteName string) error {
	_, err := c.Client(siteName).Revoke(c.ctx, "laptop")
	return err
}

func TestH6_NoClockLetsARevokedMachinesBackupCommit(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)[east]
		c.cut()
		c.Skew(c.at(west), 10*time.Minute)
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, c.revoke("west"), client.OneSite)
		forged := c.parkAs(laptop, 1)
		c.Skew(c.at(west), 0)
		c.heal()
		require.Equal(t, []client.BackupID{forged}, c.parked(""))
	})
}

func TestH6_ASiteThatHadForgottenARevocationCommitsNothingOfIts(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)[east]
		nodetest.RestartCutOff(c.Steered, func() { require.NoError(t, c.revoke("")) })
		c.stop(west)
		planted := c.parkAs(laptop, 1)
		require.ErrorIs(t, c.revoke("east"), client.OneSite, "a second revocation does not speak for the first")
		c.Boot(c.at(west))
		c.heal()
		require.Equal(t, []client.BackupID{planted}, c.parked(""))
	})
}

func TestR24_WhatTheRevokingSiteHadParkedIsCommitted(t *testing.T) {
	withSites(t, 2, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)
		c.cut()
		known := c.parkAs(laptop[east], 1)
		require.ErrorIs(t, c.revoke("east"), client.OneSite)
		unknown := c.parkAs(laptop[west], 2)
		c.heal()
		require.Equal(t, []client.BackupID{known}, c.saved(""))
		require.Equal(t, []client.BackupID{unknown}, c.parked(""))
	})
}

func TestH7_ARevocationIsConfirmedOnlyOnceItOutlastsOldDisks(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)[east]
		var full atomic.Bool
		c.Mount = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, nodetest.StateDir) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		rollBack := c.Snapshot(c.at(east))
		c.stop(west)
		full.Store(true)
		require.ErrorIs(t, c.revoke(""), client.Unknown)
		require.ErrorIs(t, c.listAs(laptop), client.Denied, "it is in force all the same")
		full.Store(false)
		require.ErrorIs(t, c.revoke(""), client.OneSite)
		rollBack()
		c.BootAndSettle(c.at(east))
		require.ErrorIs(t, c.listAs(laptop), client.Denied)
	})
}

func TestH11_ASiteThatIsKnownToBeOldGivesNoOldAnswer(t *testing.T) {
	credentials := func(c twoSites, _ client.BackupID) error {
		_, err := c.Client("east").Credentials(c.ctx, "")
		return err
	}
	for name, test := range map[string]struct {
		since, ask func(twoSites, client.BackupID) error
	}{
		"revoked": {func(c twoSites, _ client.BackupID) error { return c.revoke("") }, credentials},
		"issued": {func(c twoSites, _ client.BackupID) error {
			c.issue("reader", client.RoleRestore)
			return nil
		}, credentials},
		"erased": {twoSites.erase, func(c twoSites, _ client.BackupID) error {
			for _, err := range c.Client("east").PreviewPolicies(c.ctx, new(client.Policies)) {
				return err
			}
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				c.issue("laptop", client.RoleSource)
				id := c.Save("east", "records")
				nodetest.RestartCutOff(c.Steered, func() { require.NoError(t, test.since(c, id)) })
				require.ErrorIs(t, test.ask(c, id), client.Unavailable)
			})
		})
	}
}

// A copy of a request acts, and the request itself arrives once the log that judged the copy has gone back.
func TestN77b_AReleaseThatTheFirstSiteHasForgottenIsNotCalledAMistake(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		require.NoError(t, holdKinds["source"].place(c.ctx, c.Client(""), c.Save("east", "records")))
		rollBack := c.Snapshot(c.at(east))
		o := nodetest.Office{T: t, Cluster: c.Cluster, Ctx: c.ctx}
		officer, done := o.ByHand(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
		defer done()
		err := officer.Route.Change(c.ctx, remote.Judge{}, func(to wire.Caller, ticket *api.Ticket) error {
			release := &api.SourceHoldChange{Sources: "records*", Name: "court", Reason: "settled", Release: true, Ticket: ticket}
			_, err := api.HoldSources.Call(c.ctx, officer.Route, release)
			require.NoError(t, err)
			rollBack()
			c.start(east)
			_, err = api.HoldSources.Call(c.ctx, to, release)
			return err
		})
		require.ErrorIs(t, err, client.Unknown)
	})
}
