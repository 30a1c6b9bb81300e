package nodetest

import (
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Issue returns a client at each site, for a new credential.
func (c TwoSites) Issue(name string, roles client.Roles) (clients [vault.Sites]*client.Client) {
	configs, err := c.Client("").Issue(c.Ctx, []client.Grant{{Name: name, Roles: roles}})
	require.NoError(c.T, err)
	for at, siteName := range SiteNames {
		clients[at], err = client.New(configs[0], client.Options{Site: siteName, Cache: client.NoCache{}, Network: &c.Network})
		require.NoError(c.T, err)
		c.Clients = append(c.Clients, clients[at])
	}
	return clients
}

// Revoke revokes the credential "laptop" at a site.
func (c TwoSites) Revoke(siteName string) error {
	_, err := c.Client(siteName).Revoke(c.Ctx, "laptop")
	return err
}

// ParkAs parks a small backup of the source "laptop" with the given client.
func (c TwoSites) ParkAs(laptop *client.Client, seed uint64) client.BackupID {
	c.T.Helper()
	result, err := laptop.Backup(c.Ctx, Noise(seed, 1<<10), client.BackupOptions{Source: "laptop", Park: true})
	require.ErrorIs(c.T, err, client.OneSite)
	return result.ID
}

// ListAs returns the error, if any, that a client gets when it lists backups.
func (c TwoSites) ListAs(who *client.Client) error {
	for _, err := range who.List(c.Ctx, "") {
		return err
	}
	return nil
}
