package centraljobs_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func edited(edit func(*client.Job)) *client.Job {
	job := filesJob()
	edit(job)
	return job
}

func onlyJob(t *testing.T, from *client.Client) *client.Job {
	t.Helper()
	jobs, err := from.Jobs(t.Context())
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	return jobs[0]
}

func beforeTheUpgrade(t *testing.T, test func(*testing.T, nodetest.TwoSites)) {
	t.Parallel()
	atLevel3 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel3, func(t *testing.T, s *nodetest.Steered) { test(t, nodetest.TwoSites{Steered: s, Ctx: t.Context()}) })
}

func TestAStoredJobParksOnceTheUpgradeIsFinished(t *testing.T) {
	beforeTheUpgrade(t, func(t *testing.T, c nodetest.TwoSites) {
		admin, optsOut := c.Client(""), edited(func(j *client.Job) { j.NoPark = true })
		m := newMachine(t, admin, "db")
		require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
		for _, err := range []error{
			admin.SetJob(c.Ctx, optsOut), admin.SetJob(c.Ctx, edited(func(j *client.Job) { j.Every = "1h" })), admin.RunJobs(c.Ctx, "d*"),
			admin.SetJob(c.Ctx, edited(func(j *client.Job) { j.Snapshot, j.TrustSyncs = true, true })),
		} {
			require.ErrorContains(t, err, "upgrade finish")
		}
		require.NoError(t, admin.RunJobs(c.Ctx, "db"))
		orders := m.orders()
		require.True(t, len(orders.Run) > 0 && !orders.Jobs[0].Park && orders.FormatLevel == 0, orders)
		require.Empty(t, onlyJob(t, admin).Periods)

		c.Must(admin.FinishUpgrade(c.Ctx))
		orders = m.orders()
		require.Empty(t, orders.Run, "a request without a date may be of any age")
		require.True(t, orders.Jobs[0].Park && onlyJob(t, admin).Park)
		require.NoError(t, admin.SetJob(c.Ctx, optsOut))
		require.False(t, m.orders().Jobs[0].Park || onlyJob(t, admin).Park)
		require.Zero(t, jobfile.Since(onlyJob(t, admin), "db"))
	})
}

func TestAnOldAgentIsNotGivenAScheduleThatItWouldMisread(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
		require.NoError(t, admin.SetJob(c.Ctx, edited(func(j *client.Job) { j.Name, j.Days = "weekly", []string{"sun"} })))
		m := newMachine(t, admin, "db")
		for _, step := range []struct {
			release, cause string
			jobs           int
		}{{"0.7.0", api.CauseOldAgent, 1}, {vault.Release, "waiting", 2}} {
			m.said.Release = step.release
			require.Len(t, m.orders().Jobs, step.jobs)
			machines, err := admin.Machines(c.Ctx)
			require.NoError(t, err)
			require.Equal(t, step.cause, machines[0].Cause())
		}
	})
}

func TestTheClusterDatesAJobAndRemembersItsRemoval(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, set := c.Client(""), time.Now()
		require.NoError(t, admin.SetJob(c.Ctx, filesJob()))
		time.Sleep(time.Minute)
		job := onlyJob(t, admin)
		job.Exclude, job.Periods[0].Since, job.Officer = []string{"*.tmp"}, 1, "alice" // the last two are not a client's to set
		require.NoError(t, admin.SetJob(c.Ctx, job))
		job = onlyJob(t, c.Client("west"))
		require.WithinDuration(t, set, jobfile.Since(job, "db"), 5*time.Second)
		require.Empty(t, job.Officer)
		require.NoError(t, admin.RemoveJob(c.Ctx, job.Name))
		ended, err := admin.EndedJobs(c.Ctx)
		require.NoError(t, err)
		require.Len(t, ended.Removed, 1)
		require.WithinDuration(t, time.Now(), ended.Removed[job.Name], 5*time.Second)
	})
}

func TestZ12_AJobsLockNeedsTheAuthorityOfAPolicys(t *testing.T) {
	beforeTheUpgrade(t, func(t *testing.T, c nodetest.TwoSites) {
		locking := func(edit func(*client.Job)) *client.Job {
			return edited(func(j *client.Job) { j.Lock = "1y"; edit(j) })
		}
		locked, admin := locking(func(*client.Job) {}), c.Issue("root", client.RoleAdmin)[0]
		require.ErrorContains(t, admin.SetJob(c.Ctx, locked), "compliance role")
		require.NoError(t, c.Client("").SetJob(c.Ctx, locked)) // stored as 0.7.0 did, with no word of who set it
		c.Must(c.Client("").FinishUpgrade(c.Ctx))
		require.Empty(t, onlyJob(t, admin).Officer)
		require.Equal(t, "1y", newMachine(t, c.Client(""), "db").orders().Jobs[0].Lock)
		for _, err := range []error{admin.SetJob(c.Ctx, locked), admin.SetJob(c.Ctx, filesJob()), admin.RemoveJob(c.Ctx, "files")} {
			require.ErrorIs(t, err, client.Denied)
			require.ErrorContains(t, err, "compliance role")
		}

		alice, bob := c.Issue("alice", client.RoleAdmin|client.RoleCompliance)[0], c.Issue("bob", client.RoleCompliance)[0]
		require.NoError(t, alice.SetJob(c.Ctx, locking(func(j *client.Job) { j.Every = "4h" })))
		require.NoError(t, alice.SetJob(c.Ctx, locking(func(j *client.Job) { j.Every, j.Window, j.Lock = "4h", "20:00-04:00", "2y" })))
		require.Equal(t, "alice", onlyJob(t, admin).Officer)
		for name, edit := range map[string]func(*client.Job){
			"shorter": func(j *client.Job) { j.Lock = "1y" }, "none": func(j *client.Job) { j.Lock = "" },
			"fewer sources": func(j *client.Job) { j.Sources = []string{"db*"} }, "less often": func(j *client.Job) { j.Every = "" },
			"fewer days": func(j *client.Job) { j.Days = []string{"sun"} }, "fewer files": func(j *client.Job) { j.Exclude = []string{"*"} },
		} {
			job := onlyJob(t, admin)
			edit(job)
			require.ErrorContains(t, alice.SetJob(c.Ctx, job), "approval grant", name)
		}
		refusal := alice.RemoveJob(c.Ctx, "files")
		require.ErrorIs(t, refusal, client.Denied)
		c.Must(bob.Approve(c.Ctx, regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(refusal.Error())[1]))
		require.NoError(t, alice.RemoveJob(c.Ctx, "files"))
	})
}
