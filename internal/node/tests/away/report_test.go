//go:build unix

package away_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestM7_ALoneSiteCallsNoSourceSaved(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		job := &client.Job{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Command: "dump", File: "db.sql"}
		require.NoError(t, c.Client("").SetJob(c.Ctx, job))
		c.Save("east", "db")
		c.StopSite(nodetest.West)
		c.StopSite(nodetest.East)
		c.Boot(c.At(nodetest.East))
		c.Await("east lists its backups", func() bool {
			time.Sleep(time.Second)
			_, err := report.Make(c.Ctx, c.Client("east"), report.LastDay, time.UTC)
			return err == nil
		})
		made, err := report.MakeWithCatalogue(c.Ctx, c.Client("east"), report.LastDay, time.UTC)
		require.NoError(t, err)
		require.Equal(t, report.Unknown, made.Catalogue.Source("db").State)
		require.Zero(t, made.Saved())
		require.Contains(t, made.Unread[0], "The jobs cannot be listed")
	})
}

func TestATimerThatStoodInForAJobIsNotMissedAfterwards(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		home, other, admin := t.TempDir(), t.TempDir(), c.Client("")
		for _, dir := range []string{home, other} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, "file"), []byte("text"), 0o600))
		}
		require.NoError(t, admin.SetJob(c.Ctx, &client.Job{Name: "home", Sources: []string{"pc"}, Window: "00:00-00:00", Paths: []string{home}}))
		save := func(path string, options client.BackupOptions) client.BackupID {
			options.Source = "pc"
			result, err := admin.Backup(c.Ctx, client.Paths(path), options)
			require.NoError(t, err)
			time.Sleep(time.Second)
			return result.ID
		}
		byAgent := client.BackupOptions{Job: "home", Filter: client.Filter{Exclude: []string{"*.tmp"}}}
		save(home, byAgent)
		var byCron client.BackupID
		for range 2 {
			save(home, client.BackupOptions{})
			byCron = save(other, client.BackupOptions{})
		}
		time.Sleep(time.Minute)
		save(home, byAgent)
		made, err := report.Make(c.Ctx, admin, report.Last(30*time.Second), time.UTC)
		require.NoError(t, err)
		require.Len(t, made.Incomplete, 1)
		require.Len(t, made.Incomplete[0].Jobs, 1, "only cron's other path has stopped")
		require.Equal(t, byCron.String(), made.Incomplete[0].Jobs[0].Backup)
	})
}
