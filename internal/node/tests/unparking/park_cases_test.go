//go:build unix

package unparking_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestJ7_ACaseIsNotRetainedOverABackupThatWasParked(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("east")
		_, err := admin.Backup(c.Ctx, nodetest.Text("chart"), client.BackupOptions{Source: "records", Lock: client.Span{Duration: time.Hour}})
		require.NoError(t, err)
		_, err = admin.OpenCase(c.Ctx, "DSR", []string{"chart"}, []string{"*"}, time.Now().AddDate(0, -2, 0))
		require.NoError(t, err)
		state := func() string {
			open, err := admin.Case(c.Ctx, "DSR")
			require.NoError(t, err)
			return open.State()
		}
		c.Cut()
		c.Park("east", nodetest.Text("chart"), client.BackupOptions{Source: "records"})
		allow := c.JoinWithoutCommits()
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
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		closeCase := func(reference, source string) {
			open, err := admin.OpenCase(c.Ctx, reference, []string{"chart"}, []string{source}, time.Time{})
			require.NoError(t, err)
			require.NoError(t, admin.CloseCase(c.Ctx, open))
		}
		c.Save("east", "records")
		c.Save("east", "payroll")
		closeCase("earlier", "records")
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.Cut()
		c.Skew(c.At(nodetest.East), fast)
		id := c.Park("east", nodetest.Text("chart"), client.BackupOptions{Source: "records"}).ID
		c.Skew(c.At(nodetest.East), 0)
		right := nodetest.Images(c.Cluster, c.At(nodetest.East))
		rollBack()
		c.Boot(c.At(nodetest.East))
		c.Heal()
		closeCase("DSR", "records")
		closeCase("elsewhere", "payroll")

		c.PutBack(c.At(nodetest.East), right)
		c.StartSite(nodetest.East)
		require.Contains(t, c.Saved("west"), id)
		for _, site := range nodetest.SiteNames {
			for _, one := range nodetest.Collect(t, c.Client(site).Cases(c.Ctx)) {
				require.Equal(t, one.Reference == "DSR", one.NeedsPaths, "%s at %s", one.Reference, site)
			}
		}
	})
}

func TestJ8_ABackupThatWaitsForAnOfficerKeepsNothingOfItsErasedParent(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop, options := c.Issue("laptop", client.RoleSource)[nodetest.East], client.BackupOptions{Source: "laptop", Park: true}
		const erasedBytes, parkedBytes = 12 << 20, 8 << 20
		folder := t.TempDir()
		require.NoError(t, os.WriteFile(folder+"/data", nodetest.NoiseBytes(1, erasedBytes), 0o600))
		parent, err := laptop.Backup(c.Ctx, client.Paths(folder), options)
		require.NoError(t, err)

		require.NoError(t, os.WriteFile(folder+"/data", nodetest.NoiseBytes(2, parkedBytes), 0o600))
		options.BytesPerSecond = parkedBytes / 120
		revoked := make(chan error, 1)
		time.AfterFunc(30*time.Second, func() {
			c.Cut()
			_, err := c.Client("west").Revoke(c.Ctx, "laptop")
			revoked <- err
		})
		waiting, err := laptop.Backup(c.Ctx, client.Paths(folder), options)
		require.ErrorIs(t, err, client.OneSite)
		require.ErrorIs(t, <-revoked, client.OneSite)
		c.Heal()
		require.EqualValues(t, 1, c.Status().Sites[nodetest.East].AwaitingOfficer)

		require.NoError(t, c.Erase(parent.ID))
		c.CollectGarbage()
		for _, site := range c.Status().Sites {
			require.Less(t, int(site.ChunkBytes), parkedBytes+erasedBytes/4, site.Name)
			require.Zero(t, site.OldestDeadByteAge, site.Name)
		}
		c.Admit(c.Client(""), waiting.ID)
		nodetest.Restores(t, c.Client("west"), waiting.ID, nodetest.NoiseBytes(2, parkedBytes))
	})
}

func TestF321_ACaseIsNotRetainedOverABackupThatAwaitsAnOfficer(t *testing.T) {
	for file, state := range map[string]string{"chart": "overdue", "menu": "retained"} {
		t.Run(file, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				admin, laptop := c.Client("east"), c.Issue("laptop", client.RoleSource)[nodetest.East]
				_, err := admin.Backup(c.Ctx, nodetest.Text("chart"), client.BackupOptions{Source: "records", Lock: client.Span{Duration: time.Hour}})
				require.NoError(t, err)
				c.Cut()
				require.ErrorIs(t, c.Revoke("west"), client.OneSite)
				_, err = laptop.Backup(c.Ctx, nodetest.Text(file), client.BackupOptions{Source: "laptop", Park: true})
				require.ErrorIs(t, err, client.OneSite)
				c.Heal()
				require.Len(t, c.Parked(""), 1)
				_, err = admin.OpenCase(c.Ctx, "DSR", []string{"chart"}, []string{"*"}, time.Now().AddDate(0, -2, 0))
				require.NoError(t, err)
				open, err := admin.Case(c.Ctx, "DSR")
				require.NoError(t, err)
				require.Equal(t, state, open.State())
			})
		})
	}
}
