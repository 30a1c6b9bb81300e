//go:build unix

package away_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestJ7_ACaseIsNotRetainedOverABackupThatWasParked(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("east")
		_, err := admin.Backup(c.ctx, nodetest.Text("chart"), client.BackupOptions{Source: "records", Lock: client.Span{Duration: time.Hour}})
		require.NoError(t, err)
		_, err = admin.OpenCase(c.ctx, "DSR", []string{"chart"}, []string{"*"}, time.Now().AddDate(0, -2, 0))
		require.NoError(t, err)
		state := func() string {
			open, err := admin.Case(c.ctx, "DSR")
			require.NoError(t, err)
			return open.State()
		}
		c.cut()
		c.park("east", nodetest.Text("chart"), client.BackupOptions{Source: "records"})
		allow := c.joinWithoutCommits()
		c.Save("east", "other")
		for range 30 { // whichever node answers has now searched past the parked backup's place
			require.Equal(t, "retained", state())
		}
		allow()
		c.Healthy()
		for range 30 {
			require.Equal(t, "overdue", state())
		}
	})
}

func TestJ7_AParkedBackupThatAClosingNeverSawReopensTheCase(t *testing.T) {
	parkOutOfAClosingsSight(t, 0)
}

func TestF130_ABackupThatFastClocksDatedAfterTheClosingReopensTheCase(t *testing.T) {
	parkOutOfAClosingsSight(t, time.Hour)
}

func parkOutOfAClosingsSight(t *testing.T, fast time.Duration) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("")
		closeCase := func(reference, source string) {
			open, err := admin.OpenCase(c.ctx, reference, []string{"chart"}, []string{source}, time.Time{})
			require.NoError(t, err)
			require.NoError(t, admin.CloseCase(c.ctx, open))
		}
		c.Save("east", "records")
		c.Save("east", "payroll")
		closeCase("earlier", "records")
		rollBack := c.Snapshot(c.at(east))
		c.cut()
		c.Skew(c.at(east), fast)
		id := c.park("east", nodetest.Text("chart"), client.BackupOptions{Source: "records"}).ID
		c.Skew(c.at(east), 0)
		right := nodetest.Images(c.Cluster, c.at(east))
		rollBack()
		c.Boot(c.at(east))
		c.heal()
		closeCase("DSR", "records")
		closeCase("elsewhere", "payroll")

		c.PutBack(c.at(east), right)
		c.start(east)
		require.Contains(t, c.saved("west"), id)
		for _, site := range nodetest.SiteNames {
			for _, one := range nodetest.Collect(t, c.Client(site).Cases(c.ctx)) {
				require.Equal(t, one.Reference == "DSR", one.NeedsPaths, "%s at %s", one.Reference, site)
			}
		}
	})
}

func TestJ8_ABackupThatWaitsForAnOfficerKeepsNothingOfItsErasedParent(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		laptop, options := c.issue("laptop", client.RoleSource)[east], client.BackupOptions{Source: "laptop", Park: true}
		const erasedBytes, parkedBytes = 12 << 20, 8 << 20
		folder := t.TempDir()
		require.NoError(t, os.WriteFile(folder+"/data", nodetest.NoiseBytes(1, erasedBytes), 0o600))
		parent, err := laptop.Backup(c.ctx, client.Paths(folder), options)
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(folder+"/data", nodetest.NoiseBytes(2, parkedBytes), 0o600))
		options.BytesPerSecond = parkedBytes / 120
		revoked := make(chan error, 1)
		time.AfterFunc(30*time.Second, func() {
			c.cut()
			_, err := c.Client("west").Revoke(c.ctx, "laptop")
			revoked <- err
		})
		waiting, err := laptop.Backup(c.ctx, client.Paths(folder), options)
		require.ErrorIs(t, err, client.OneSite)
		require.ErrorIs(t, <-revoked, client.OneSite)
		c.heal()
		require.EqualValues(t, 1, c.status().Sites[east].AwaitingOfficer)

		require.NoError(t, c.erase(parent.ID))
		c.collectGarbage()
		for _, site := range c.status().Sites {
			require.Less(t, int(site.ChunkBytes), parkedBytes+erasedBytes/4, site.Name)
		}
		require.NoError(t, c.Client("").Admit(c.ctx, waiting.ID))
		c.Healthy()
		nodetest.Restores(t, c.Client("west"), waiting.ID, nodetest.NoiseBytes(2, parkedBytes))
	})
}
