package keptholds_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestH2_AHoldThatOneSiteTookOutlastsOldDisks(t *testing.T) {
	nodetest.EachHold(t, 2, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.At(at))
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		rollBack()
		c.Boot(c.At(at))
		c.Heal()
		require.ErrorIs(t, c.Erase(id), client.Locked)
		require.Equal(t, []string{"court"}, c.HoldsOn(nodetest.SiteNames[at.Other()], id))

		require.NoError(t, kind.Release(c.Ctx, c.Client(""), id))
		rollBack()
		c.StartSite(at)
		require.NoError(t, c.Erase(id), "the nodes' copies bring back no hold that was released")
	})
}

func TestH2_AHoldThatOneSiteTookOutlastsAcceptOld(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.At(at))
		c.StopSite(at.Other())
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client(""), id), client.OneSite)
		rollBack()
		c.BootAndSettle(c.At(at))
		_, err := c.Client("").AcceptOld(c.Ctx, nodetest.SiteNames[at], "the disks are lost")
		require.NoError(t, err)
		require.Equal(t, []string{"court"}, c.HoldsOn("", id))
	})
}
