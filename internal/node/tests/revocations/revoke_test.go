package revocations_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func stateOf(c nodetest.TwoSites, name string) string {
	all, err := c.Client("").Credentials(c.Ctx, name)
	require.NoError(c.T, err)
	require.Len(c.T, all, 1)
	return all[0].State
}

func TestR26_ARevocationNeedsOneSite(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			nodetest.WithSites(t, 2, func(t *testing.T, c nodetest.TwoSites) {
				laptop, other := c.Issue("laptop", client.RoleSource), vault.Site(at).Other()
				rollBack := c.Snapshot(c.At(vault.Site(at)))
				c.StopSite(other)
				revoked, err := c.Client("").Revoke(c.Ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				require.Equal(t, "revoked", revoked[0].State)
				require.ErrorIs(t, c.ListAs(laptop[at]), client.Denied)
				rollBack()
				c.BootAndSettle(c.At(vault.Site(at)))
				require.ErrorIs(t, c.ListAs(laptop[at]), client.Denied)
				c.StartSite(other)
				require.ErrorIs(t, c.ListAs(laptop[other]), client.Denied)
				_, err = c.Client("").Resume(c.Ctx, "laptop")
				require.ErrorIs(t, err, client.NotFound)
			})
		})
	}
}

func TestR26_ARevocationDuringACutIsInForceAtBothSites(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)
		nodetest.Split(c.At(nodetest.East), c.At(nodetest.West)) // neither knows yet
		_, err := c.Client("").Revoke(c.Ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		for _, at := range laptop {
			require.ErrorIs(t, c.ListAs(at), client.Denied)
		}
	})
}

func TestR26_APersonWhoIsRevokedAtOneSiteIsOnlySuspended(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, carol, dave := c.Client(""), c.Issue("carol", client.RoleCompliance), c.Issue("dave", client.RoleAdmin)
		c.StopSite(nodetest.East)
		for _, name := range []string{"carol", "dave"} {
			_, err := admin.Revoke(c.Ctx, name)
			require.ErrorIs(t, err, client.OneSite)
			require.Equal(t, name == "dave", strings.Contains(err.Error(), "S3 keys"), "only an administrator can have issued any")
			require.Equal(t, "suspended", stateOf(c, name))
		}
		require.ErrorIs(t, c.ListAs(carol[nodetest.West]), client.Denied)
		c.StartSite(nodetest.East)
		require.ErrorIs(t, c.ListAs(carol[nodetest.East]), client.Denied)

		_, err := admin.Resume(c.Ctx, "carol")
		require.NoError(t, err)
		_, err = admin.Revoke(c.Ctx, "dave")
		require.NoError(t, err)
		_, err = admin.Resume(c.Ctx, "dave")
		require.ErrorIs(t, err, client.NotFound)
		for at := range vault.Sites {
			require.NoError(t, c.ListAs(carol[at]))
			require.ErrorIs(t, c.ListAs(dave[at]), client.Denied)
		}
	})
}

func TestR24_ABackupThatWasParkedAfterARevocationWaitsForAnOfficer(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, laptop := c.Client(""), c.Issue("laptop", client.RoleSource)[nodetest.East]
		options := client.BackupOptions{Source: "laptop", Park: true, Lock: client.Span{Duration: time.Hour}}
		park := func(seed uint64) client.BackupID {
			result, err := laptop.Backup(c.Ctx, nodetest.Noise(seed, nodetest.ParkedBytes), options)
			require.ErrorIs(t, err, client.OneSite)
			return result.ID
		}
		c.Cut()
		before := park(1)
		time.Sleep(time.Duration(c.Secrets.Map.Settings.MaxSkew) + time.Second)
		_, err := c.Client("west").Revoke(c.Ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		trusted, stolen := park(2), park(3)

		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		_, err = laptop.Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
		require.ErrorIs(t, err, client.Denied, "the revocation comes before any change")
		c.Healthy()
		require.Empty(t, c.Saved("west"), "west cannot show that it revoked after the first")
		c.Admit(admin, before)
		require.Equal(t, []client.BackupID{before}, c.Saved("west"))
		require.Equal(t, []client.BackupID{trusted, stolen}, c.Parked(""))
		require.EqualValues(t, 2, c.Status().Sites[nodetest.East].AwaitingOfficer)
		c.CollectGarbage()

		require.NoError(t, admin.Admit(c.Ctx, trusted))
		require.NoError(t, c.Erase(stolen))
		require.ErrorIs(t, admin.Admit(c.Ctx, before), client.Failed)
		c.Healthy()
		require.Equal(t, []client.BackupID{before, trusted}, c.Saved("west"))
		require.Zero(t, c.Status().Sites[nodetest.East].Parked)
		c.Restores("west", trusted, 2)
	})
}

func TestR26_AHoldIsReleasedFromABackupThatWaitsForAnOfficer(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, laptop := c.Client(""), c.Issue("laptop", client.RoleSource)[nodetest.East]
		c.Cut()
		_, err := c.Client("west").Revoke(c.Ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		stolen, err := laptop.Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		for _, name := range []string{"first", "second"} {
			_, err = c.Client("east").Hold(c.Ctx, stolen.ID, name, "Order of 4 May")
			require.ErrorIs(t, err, client.OneSite)
		}
		release := func(name string) error { _, err := admin.Release(c.Ctx, stolen.ID, name, "It was lifted"); return err }
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		c.Healthy()

		c.Cut()
		require.ErrorIs(t, release("first"), client.Unavailable, "a release needs both sites")
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		c.Healthy()
		require.NoError(t, release("first"))
		require.ErrorIs(t, release("first"), client.NotFound)
		require.ErrorContains(t, c.Erase(stolen.ID), `"second"`)
		require.NoError(t, release("second"))
		require.NoError(t, c.Erase(stolen.ID))
		require.Empty(t, c.Parked(""))
	})
}

func TestH2_AHoldThatWasReleasedFromAParkedBackupDoesNotComeBack(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, laptop := c.Client(""), c.Issue("laptop", client.RoleSource)[nodetest.East]
		c.Cut()
		_, err := c.Client("west").Revoke(c.Ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		parked, err := laptop.Backup(c.Ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		_, err = c.Client("east").Hold(c.Ctx, parked.ID, "court", "Order of 4 May")
		require.ErrorIs(t, err, client.OneSite)
		c.Heal()
		_, err = admin.Release(c.Ctx, parked.ID, "court", "It was lifted")
		require.NoError(t, err)
		c.Admit(admin, parked.ID)

		c.Halt(c.At(nodetest.East))
		c.SwapData(c.At(nodetest.East), nil)
		c.StartSite(nodetest.East)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, c.Erase(parked.ID))
	})
}
