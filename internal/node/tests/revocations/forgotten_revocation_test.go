package revocations_test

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

func TestH6_NoClockLetsARevokedMachinesBackupCommit(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)[nodetest.East]
		c.Cut()
		c.Skew(c.At(nodetest.West), 10*time.Minute)
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, c.Revoke("west"), client.OneSite)
		forged := c.ParkAs(laptop, 1)
		c.Skew(c.At(nodetest.West), 0)
		c.Heal()
		require.Equal(t, []client.BackupID{forged}, c.Parked(""))
	})
}

func TestH6_ASiteThatHadForgottenARevocationCommitsNothingOfIts(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)[nodetest.East]
		nodetest.RestartCutOff(c.Steered, func() { require.NoError(t, c.Revoke("")) })
		c.StopSite(nodetest.West)
		planted := c.ParkAs(laptop, 1)
		require.ErrorIs(t, c.Revoke("east"), client.OneSite, "a second revocation does not speak for the first")
		c.Boot(c.At(nodetest.West))
		c.Heal()
		require.Equal(t, []client.BackupID{planted}, c.Parked(""))
	})
}

func TestR24_WhatTheRevokingSiteHadParkedIsCommitted(t *testing.T) {
	nodetest.WithSites(t, 2, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)
		c.Cut()
		known := c.ParkAs(laptop[nodetest.East], 1)
		require.ErrorIs(t, c.Revoke("east"), client.OneSite)
		unknown := c.ParkAs(laptop[nodetest.West], 2)
		c.Heal()
		require.Equal(t, []client.BackupID{known}, c.Saved(""))
		require.Equal(t, []client.BackupID{unknown}, c.Parked(""))
	})
}

func TestH7_ARevocationIsConfirmedOnlyOnceItOutlastsOldDisks(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)[nodetest.East]
		var full atomic.Bool
		c.Mount = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, nodetest.StateDir) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.StopSite(nodetest.West)
		full.Store(true)
		require.ErrorIs(t, c.Revoke(""), client.Unknown)
		require.ErrorIs(t, c.ListAs(laptop), client.Denied, "it is in force all the same")
		full.Store(false)
		require.ErrorIs(t, c.Revoke(""), client.OneSite)
		rollBack()
		c.BootAndSettle(c.At(nodetest.East))
		require.ErrorIs(t, c.ListAs(laptop), client.Denied)
	})
}

func TestH11_ASiteThatIsKnownToBeOldGivesNoOldAnswer(t *testing.T) {
	credentials := func(c nodetest.TwoSites, _ client.BackupID) error {
		_, err := c.Client("east").Credentials(c.Ctx, "")
		return err
	}
	for name, test := range map[string]struct {
		since, ask func(nodetest.TwoSites, client.BackupID) error
	}{
		"revoked": {func(c nodetest.TwoSites, _ client.BackupID) error { return c.Revoke("") }, credentials},
		"issued": {func(c nodetest.TwoSites, _ client.BackupID) error {
			c.Issue("reader", client.RoleRestore)
			return nil
		}, credentials},
		"erased": {nodetest.TwoSites.Erase, func(c nodetest.TwoSites, _ client.BackupID) error {
			for _, err := range c.Client("east").PreviewPolicies(c.Ctx, new(client.Policies)) {
				return err
			}
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				c.Issue("laptop", client.RoleSource)
				id := c.Save("east", "records")
				nodetest.RestartCutOff(c.Steered, func() { require.NoError(t, test.since(c, id)) })
				require.ErrorIs(t, test.ask(c, id), client.Unavailable)
			})
		})
	}
}

// A copy of a request acts, and the request itself arrives once the log that judged the copy has gone back.
func TestN77b_AReleaseThatTheFirstSiteHasForgottenIsNotCalledAMistake(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		require.NoError(t, nodetest.HoldKinds["source"].Place(c.Ctx, c.Client(""), c.Save("east", "records")))
		rollBack := c.Snapshot(c.At(nodetest.East))
		o := nodetest.Office{T: t, Cluster: c.Cluster, Ctx: c.Ctx}
		officer, done := o.ByHand(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
		defer done()
		standing, err := api.SourceHolds.Call(c.Ctx, officer.Route, new(api.Empty))
		require.NoError(t, err)
		err = officer.Route.Change(c.Ctx, remote.Judge{}, func(to wire.Caller, ticket *api.Ticket) error {
			release := &api.SourceHoldChange{Sources: "records*", Name: "court", Reason: "settled", Release: true, Seen: standing.Holds, Ticket: ticket}
			_, err := api.HoldSources.Call(c.Ctx, officer.Route, release)
			require.NoError(t, err)
			rollBack()
			c.StartSite(nodetest.East)
			_, err = api.HoldSources.Call(c.Ctx, to, release)
			return err
		})
		require.ErrorIs(t, err, client.Unknown)
	})
}
