package away_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// restartEastInACut starts it again on its own disks.
func (c twoSites) restartEastInACut() {
	c.cut()
	c.Halt(c.at(east))
	c.Prepare(c.at(east))
	nodetest.Split(c.at(east), c.at(west))
	c.Run(c.at(east))
	time.Sleep(nodetest.SettleTime)
}

func TestR26_AHoldThatWasTakenAloneMakesNoRestartedSiteOld(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		c.restartEastInACut()
		holder := c.Client(nodetest.SiteNames[at])
		require.ErrorIs(t, kind.place(c.ctx, holder, id), client.OneSite)
		require.Equal(t, []client.BackupID{id}, c.saved("east"))
		require.Equal(t, []string{"court"}, c.holdsOn(nodetest.SiteNames[at], id))
		own, err := holder.SourceHolds(c.ctx)
		require.NoError(t, err)
		for range 6 { // each starts at either site
			all, err := c.Client("").SourceHolds(c.ctx)
			require.NoError(t, err)
			require.Equal(t, own, all)
		}
	})
}

func TestR26_ARevocationInACutMakesNoRestartedSiteOld(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.issue("laptop", client.RoleSource)
		id := c.Save("east", "records")
		c.restartEastInACut()
		_, err := c.Client("").Revoke(c.ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		require.Equal(t, []client.BackupID{id}, c.saved("east"))
		require.Empty(t, c.parked("east"))
		listed, err := c.Client("east").Credentials(c.ctx, "laptop")
		require.NoError(t, err)
		require.Equal(t, "revoked", listed[0].State)
	})
}
