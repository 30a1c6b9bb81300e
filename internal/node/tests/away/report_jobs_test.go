//go:build unix

package away_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// cron saves one source's backups, ten seconds apart.
type cron struct {
	t *testing.T
	c nodetest.TwoSites
}

func (c cron) save(input client.Input, job string) string {
	result, err := c.c.Client("").Backup(c.c.Ctx, input, client.BackupOptions{Source: "host", Job: job})
	require.NoError(c.t, err)
	time.Sleep(10 * time.Second)
	return result.ID.String()
}

func (c cron) dump(name string) string {
	return c.save(client.Stream(name, strings.NewReader("rows")), "")
}

// requireStopped checks that the report blames one job, whose last backup is given. It returns the report's text.
func (c cron) requireStopped(last string) string {
	made, err := report.Make(c.c.Ctx, c.c.Client(""), report.Last(30*time.Second), time.UTC)
	require.NoError(c.t, err)
	require.Len(c.t, made.Incomplete, 1)
	require.Len(c.t, made.Incomplete[0].Jobs, 1)
	require.Equal(c.t, last, made.Incomplete[0].Jobs[0].Backup)
	var text strings.Builder
	made.WriteText(&text, 20)
	return text.String()
}

func TestCH9_ABackupByHandHidesNoStoppedJob(t *testing.T) {
	for _, job := range []string{"files", ""} {
		t.Run("job="+job, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, sites nodetest.TwoSites) {
				c, folder := cron{t, sites}, t.TempDir()
				file := filepath.Join(folder, "site.conf")
				require.NoError(t, os.WriteFile(file, []byte("text"), 0o600))
				var last string
				for range 3 {
					last = c.save(client.Paths(folder), job)
					c.dump("db.sql")
				}
				c.save(client.Paths(file), "")
				for range 6 {
					c.dump("db.sql")
				}
				c.requireStopped(last)
			})
		})
	}
}

func TestKnownBug_CH9TheReportCannotNameAnUnnamedDump(t *testing.T) {
	var text string
	nodetest.WithSites(t, 1, func(t *testing.T, sites nodetest.TwoSites) {
		c := cron{t, sites}
		var last string
		for range 3 {
			last = c.dump("billing.sql")
			c.dump("records.sql")
		}
		for range 6 {
			c.dump("records.sql")
		}
		text = c.requireStopped(last)
		require.Contains(t, text, last)
	})
	knowntest.Expect(t, strings.Contains(text, "billing"), "the report names the dump that has stopped")
}
