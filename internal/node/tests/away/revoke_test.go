package away_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// issue returns a client at each site, for a new credential.
func (c twoSites) issue(name string, roles client.Roles) (clients [vault.Sites]*client.Client) {
	configs, err := c.Client("").Issue(c.ctx, []client.Grant{{Name: name, Roles: roles}})
	require.NoError(c.T, err)
	for at, siteName := range nodetest.SiteNames {
		clients[at], err = client.New(configs[0], client.Options{Site: siteName, Cache: client.NoCache{}, Network: &c.Network})
		require.NoError(c.T, err)
		c.Clients = append(c.Clients, clients[at])
	}
	return clients
}

func (c twoSites) stateOf(name string) string {
	all, err := c.Client("").Credentials(c.ctx, name)
	require.NoError(c.T, err)
	require.Len(c.T, all, 1)
	return all[0].State
}

func (c twoSites) listAs(who *client.Client) error {
	for _, err := range who.List(c.ctx, "") {
		return err
	}
	return nil
}

func TestR26_ARevocationNeedsOneSite(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			withSites(t, 2, func(t *testing.T, c twoSites) {
				laptop, other := c.issue("laptop", client.RoleSource), vault.Site(at).Other()
				rollBack := c.Snapshot(c.at(vault.Site(at)))
				c.stop(other)
				revoked, err := c.Client("").Revoke(c.ctx, "laptop")
				require.ErrorIs(t, err, client.OneSite)
				require.Equal(t, "revoked", revoked[0].State)
				require.ErrorIs(t, c.listAs(laptop[at]), client.Denied)
				rollBack()
				c.BootAndSettle(c.at(vault.Site(at)))
				require.ErrorIs(t, c.listAs(laptop[at]), client.Denied)
				c.start(other)
				require.ErrorIs(t, c.listAs(laptop[other]), client.Denied)
				_, err = c.Client("").Resume(c.ctx, "laptop")
				require.ErrorIs(t, err, client.NotFound)
			})
		})
	}
}

func TestR26_ARevocationDuringACutIsInForceAtBothSites(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop := c.issue("laptop", client.RoleSource)
		nodetest.Split(c.at(east), c.at(west)) // neither knows yet
		_, err := c.Client("").Revoke(c.ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		for _, at := range laptop {
			require.ErrorIs(t, c.listAs(at), client.Denied)
		}
	})
}

func TestR26_APersonWhoIsRevokedAtOneSiteIsOnlySuspended(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin, carol, dave := c.Client(""), c.issue("carol", client.RoleCompliance), c.issue("dave", client.RoleAdmin)
		c.stop(east)
		for _, name := range []string{"carol", "dave"} {
			_, err := admin.Revoke(c.ctx, name)
			require.ErrorIs(t, err, client.OneSite)
			require.Equal(t, "suspended", c.stateOf(name))
		}
		require.ErrorIs(t, c.listAs(carol[west]), client.Denied)
		c.start(east)
		require.ErrorIs(t, c.listAs(carol[east]), client.Denied)

		_, err := admin.Resume(c.ctx, "carol")
		require.NoError(t, err)
		_, err = admin.Revoke(c.ctx, "dave")
		require.NoError(t, err)
		_, err = admin.Resume(c.ctx, "dave")
		require.ErrorIs(t, err, client.NotFound)
		for at := range vault.Sites {
			require.NoError(t, c.listAs(carol[at]))
			require.ErrorIs(t, c.listAs(dave[at]), client.Denied)
		}
	})
}

func TestR24_ABackupThatWasParkedAfterARevocationWaitsForAnOfficer(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin, laptop := c.Client(""), c.issue("laptop", client.RoleSource)[east]
		options := client.BackupOptions{Source: "laptop", Park: true, Lock: client.Span{Duration: time.Hour}}
		park := func(seed uint64) client.BackupID {
			result, err := laptop.Backup(c.ctx, nodetest.Noise(seed, noiseBytes), options)
			require.ErrorIs(t, err, client.OneSite)
			return result.ID
		}
		c.cut()
		before := park(1)
		time.Sleep(time.Duration(c.Secrets.Map.Settings.MaxSkew) + time.Second)
		_, err := c.Client("west").Revoke(c.ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		trusted, stolen := park(2), park(3)

		nodetest.Join(c.at(east), c.at(west))
		_, err = laptop.Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop"})
		require.ErrorIs(t, err, client.Denied, "the revocation comes before any change")
		c.Healthy()
		require.Empty(t, c.saved("west"), "west cannot show that it revoked after the first")
		require.NoError(t, admin.Admit(c.ctx, before))
		c.Healthy()
		require.Equal(t, []client.BackupID{before}, c.saved("west"))
		require.Equal(t, []client.BackupID{trusted, stolen}, c.parked(""))
		require.EqualValues(t, 2, c.status().Sites[east].AwaitingOfficer)
		c.collectGarbage()

		require.NoError(t, admin.Admit(c.ctx, trusted))
		require.NoError(t, c.erase(stolen))
		require.ErrorIs(t, admin.Admit(c.ctx, before), client.Failed)
		c.Healthy()
		require.Equal(t, []client.BackupID{before, trusted}, c.saved("west"))
		require.Zero(t, c.status().Sites[east].Parked)
		c.restores("west", trusted, 2)
	})
}

func TestR26_AHoldIsReleasedFromABackupThatWaitsForAnOfficer(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin, laptop := c.Client(""), c.issue("laptop", client.RoleSource)[east]
		c.cut()
		_, err := c.Client("west").Revoke(c.ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		stolen, err := laptop.Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		for _, name := range []string{"first", "second"} {
			_, err = c.Client("east").Hold(c.ctx, stolen.ID, name, "Order of 4 May")
			require.ErrorIs(t, err, client.OneSite)
		}
		release := func(name string) error { _, err := admin.Release(c.ctx, stolen.ID, name, "It was lifted"); return err }
		nodetest.Join(c.at(east), c.at(west))
		c.Healthy()

		c.cut()
		require.ErrorIs(t, release("first"), client.Unavailable, "a release needs both sites")
		nodetest.Join(c.at(east), c.at(west))
		c.Healthy()
		require.NoError(t, release("first"))
		require.ErrorIs(t, release("first"), client.NotFound)
		require.ErrorContains(t, c.erase(stolen.ID), `"second"`)
		require.NoError(t, release("second"))
		require.NoError(t, c.erase(stolen.ID))
		require.Empty(t, c.parked(""))
	})
}

func TestH2_AHoldThatWasReleasedFromAParkedBackupDoesNotComeBack(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin, laptop := c.Client(""), c.issue("laptop", client.RoleSource)[east]
		c.cut()
		_, err := c.Client("west").Revoke(c.ctx, "laptop")
		require.ErrorIs(t, err, client.OneSite)
		parked, err := laptop.Backup(c.ctx, nodetest.Text("a"), client.BackupOptions{Source: "laptop", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		_, err = c.Client("east").Hold(c.ctx, parked.ID, "court", "Order of 4 May")
		require.ErrorIs(t, err, client.OneSite)
		c.heal()
		_, err = admin.Release(c.ctx, parked.ID, "court", "It was lifted")
		require.NoError(t, err)
		require.NoError(t, admin.Admit(c.ctx, parked.ID))
		c.Healthy()

		c.Halt(c.at(east))
		c.SwapData(c.at(east), nil)
		c.start(east)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, c.erase(parked.ID))
	})
}
