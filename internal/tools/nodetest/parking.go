package nodetest

import (
	"slices"

	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// Park makes a backup that must end up parked.
func (c TwoSites) Park(siteName string, input client.Input, options client.BackupOptions) *client.BackupResult {
	c.T.Helper()
	options.Park = true
	result, err := c.Client(siteName).Backup(c.Ctx, input, options)
	require.ErrorIs(c.T, err, client.OneSite)
	require.True(c.T, result.Parked)
	return result
}

// ParkNoise parks what Restores checks for.
func (c TwoSites) ParkNoise(siteName, source string, seed uint64) client.BackupID {
	c.T.Helper()
	return c.Park(siteName, Noise(seed, ParkedBytes), client.BackupOptions{Source: source}).ID
}

// Restores checks that a backup holds the seed's noise.
func (c TwoSites) Restores(siteName string, id client.BackupID, seed uint64) {
	c.T.Helper()
	Restores(c.T, c.Client(siteName), id, NoiseBytes(seed, ParkedBytes))
}

// Saved returns the committed backups that a site lists.
func (c TwoSites) Saved(siteName string) []client.BackupID { return c.listed(siteName, false) }

// Parked returns the parked backups that a site lists.
func (c TwoSites) Parked(siteName string) []client.BackupID { return c.listed(siteName, true) }

func (c TwoSites) listed(siteName string, parked bool) (ids []client.BackupID) {
	c.T.Helper()
	for _, l := range Collect(c.T, c.Client(siteName).Backups(c.Ctx, client.ListOptions{Parked: parked})) {
		require.Equal(c.T, parked, l.Parked)
		require.False(c.T, l.Unconfirmed)
		ids = append(ids, l.ID)
	}
	return ids
}

// JoinWithoutCommits mends the link, and keeps all that is parked from being committed.
func (c TwoSites) JoinWithoutCommits() (allow func()) {
	allow = c.RefuseCalls("rebuild.take")
	Join(c.At(East), c.At(West))
	time.Sleep(SettleTime)
	return allow
}

// ParkedBytes is the size of what ParkNoise parks.
const ParkedBytes = 300 << 10

// Admit returns once a backup that awaited an officer has been committed. To wait until the cluster is healthy would not do:
// it counts as healthy with such a backup, and a status may show a cell as it was just before the admission.
func (s *Steered) Admit(by *client.Client, id client.BackupID) {
	c := TwoSites{Steered: s, Ctx: s.T.Context()}
	require.NoError(s.T, by.Admit(c.Ctx, id))
	s.Await("the admitted backup is no longer parked", func() bool { return !slices.Contains(c.Parked(""), id) })
	s.Healthy()
}
