package centraljobs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestARunIsMissedIfItWasSkippedAndNotIfItsBackupHasGone(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		job := &client.Job{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Every: "1h", Command: "dump", File: "db.sql"}
		require.NoError(t, admin.SetJob(c.Ctx, job))
		dumpInHour := func(hour int) client.BackupID {
			c.Skew(c.Machines, time.Duration(hour)*time.Hour)
			time.Sleep(nodetest.SettleTime)
			return dumpAs(t, c, "dump")
		}
		state := func() string {
			made, err := report.MakeWithCatalogue(c.Ctx, admin, report.LastDay, time.UTC)
			require.NoError(t, err)
			return made.Catalogue.Source("db").State
		}
		dumpInHour(1)
		thinned := dumpInHour(2)
		dumpInHour(3)
		_, err := admin.Erase(c.Ctx, thinned)
		require.NoError(t, err)
		require.Equal(t, report.OK, state())
		dumpInHour(5)
		require.Equal(t, report.Incomplete, state())
	})
}

func TestNoRunIsMissedIfEachBackupExpiresBeforeTheNext(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		job := &client.Job{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Every: "1h", Keep: "30min", Command: "dump", File: "db.sql"}
		require.NoError(t, admin.SetJob(c.Ctx, job))
		c.Issue("db", client.RoleSource)
		for hour := range 3 {
			c.Skew(c.Machines, time.Duration(hour+1)*time.Hour)
			time.Sleep(nodetest.SettleTime)
			if id := dumpAs(t, c, "dump"); hour < 2 {
				_, err := admin.Erase(c.Ctx, id) // as its expiry would
				require.NoError(t, err)
			}
		}
		made, err := report.MakeWithCatalogue(c.Ctx, admin, report.LastDay, time.UTC)
		require.NoError(t, err)
		require.Equal(t, report.OK, made.Catalogue.Source("db").State)
	})
}
