package centraljobs_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// dumpAs saves a dump of the source "db" under a job's name.
func dumpAs(t *testing.T, c nodetest.TwoSites, job string) client.BackupID {
	result, err := c.Client("").Backup(c.Ctx, client.Stream("db.sql", strings.NewReader("rows")), client.BackupOptions{Source: "db", Job: job})
	require.NoError(t, err)
	time.Sleep(time.Second)
	return result.ID
}

// missedJobs lets a minute pass, saves "db" in another way, and returns the names of its jobs that the report misses.
func missedJobs(t *testing.T, c nodetest.TwoSites) (names []string) {
	time.Sleep(time.Minute)
	dumpAs(t, c, "other")
	made, err := report.MakeWithCatalogue(c.Ctx, c.Client(""), report.Last(30*time.Second), time.UTC)
	require.NoError(t, err)
	for _, job := range made.Catalogue.Source("db").Jobs {
		if job.State == report.Missed {
			names = append(names, job.Name)
		}
	}
	return names
}

func TestARetiredJobIsNotExpectedUntilItRunsAgain(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		first, last := dumpAs(t, c, ""), dumpAs(t, c, "")
		dumpAs(t, c, "broken")
		dumpAs(t, c, "broken")
		require.Equal(t, []string{"", "broken"}, missedJobs(t, c))

		_, err := c.Client("").RetireJob(c.Ctx, first)
		require.ErrorContains(t, err, last.String())
		_, err = c.Client("west").RetireJob(c.Ctx, last)
		require.NoError(t, err)
		require.Equal(t, []string{"broken"}, missedJobs(t, c))

		dumpAs(t, c, "")
		dumpAs(t, c, "")
		require.Equal(t, []string{"broken", ""}, missedJobs(t, c))
	})
}

func TestM1_ACronJobIsWatchedThoughACentralOneHasHadItsName(t *testing.T) {
	for name, end := range map[string]func(nodetest.TwoSites, *client.Job) error{
		"removed": func(c nodetest.TwoSites, job *client.Job) error { return c.Client("").RemoveJob(c.Ctx, job.Name) },
		"left to other machines": func(c nodetest.TwoSites, job *client.Job) error {
			job.Sources = []string{"web-*"}
			return c.Client("").SetJob(c.Ctx, job)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				job := &client.Job{Name: "dump", Sources: []string{"db"}, Window: "00:00-00:00", Command: "dump", File: "db.sql"}
				require.NoError(t, c.Client("").SetJob(c.Ctx, job))
				_, err := c.Client("").CheckIn(c.Ctx, &api.Machine{Source: "db"})
				require.NoError(t, err)
				dumpAs(t, c, "dump")
				dumpAs(t, c, "dump")
				require.NoError(t, end(c, job))
				time.Sleep(time.Second)
				dumpAs(t, c, "dump")
				require.Empty(t, missedJobs(t, c), "the agent had not heard of the change")

				dumpAs(t, c, "dump")
				dumpAs(t, c, "dump")
				require.Equal(t, []string{"dump"}, missedJobs(t, c))
			})
		})
	}
}
