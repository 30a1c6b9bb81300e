package keptholds_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// restartEastInACut starts it again on its own disks.
func restartEastInACut(c nodetest.TwoSites) {
	c.Cut()
	c.Halt(c.At(nodetest.East))
	c.Prepare(c.At(nodetest.East))
	nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
	c.Run(c.At(nodetest.East))
	time.Sleep(nodetest.SettleTime)
}

func TestR26_AHoldThatWasTakenAloneMakesNoRestartedSiteOld(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		restartEastInACut(c)
		holder := c.Client(nodetest.SiteNames[at])
		require.ErrorIs(t, kind.Place(c.Ctx, holder, id), client.OneSite)
		require.Equal(t, []client.BackupID{id}, c.Saved("east"))
		require.Equal(t, []string{"court"}, c.HoldsOn(nodetest.SiteNames[at], id))
		own, err := holder.SourceHolds(c.Ctx)
		require.NoError(t, err)
		for range 6 { // each starts at either site
			all, err := c.Client("").SourceHolds(c.Ctx)
			require.NoError(t, err)
			require.Equal(t, own, all)
		}
	})
}

func TestR26_ARevocationInACutMakesNoRestartedSiteOld(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Issue("laptop", client.RoleSource)
		id := c.Save("east", "records")
		restartEastInACut(c)
		_, err := c.Client("").Revoke(c.Ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		require.Equal(t, []client.BackupID{id}, c.Saved("east"))
		require.Empty(t, c.Parked("east"))
		listed, err := c.Client("east").Credentials(c.Ctx, "laptop")
		require.NoError(t, err)
		require.Equal(t, "revoked", listed[0].State)
	})
}
