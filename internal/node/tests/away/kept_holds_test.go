package away_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestH2_AHoldThatOneSiteTookOutlastsOldDisks(t *testing.T) {
	eachHold(t, 2, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.at(at))
		c.cut()
		require.ErrorIs(t, kind.place(c.ctx, c.Client(nodetest.SiteNames[at]), id), client.OneSite)
		rollBack()
		c.Boot(c.at(at))
		c.heal()
		require.ErrorIs(t, c.erase(id), client.Locked)
		require.Equal(t, []string{"court"}, c.holdsOn(nodetest.SiteNames[at.Other()], id))

		require.NoError(t, kind.release(c.ctx, c.Client(""), id))
		rollBack()
		c.start(at)
		require.NoError(t, c.erase(id), "the nodes' copies bring back no hold that was released")
	})
}

func TestH2_AHoldThatOneSiteTookOutlastsAcceptOld(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		rollBack := c.Snapshot(c.at(at))
		c.stop(at.Other())
		require.ErrorIs(t, kind.place(c.ctx, c.Client(""), id), client.OneSite)
		rollBack()
		c.BootAndSettle(c.at(at))
		_, err := c.Client("").AcceptOld(c.ctx, nodetest.SiteNames[at], "the disks are lost")
		require.NoError(t, err)
		require.Equal(t, []string{"court"}, c.holdsOn("", id))
	})
}
