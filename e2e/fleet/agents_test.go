//go:build unix

package fleet

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestAJobThatDoesNotMentionParkingRidesOutALostSite(t *testing.T) {
	t.Parallel()
	c, tree := e2e.StartCluster(t), e2e.MakeTree(t, 1, 5, 1000)
	setJob(c, "plain", "sources: web-1\npaths: %s\n", tree)
	setJob(c, "strict", "sources: web-2\npaths: %s\npark: false\n", tree)
	c.Dev("kill", "east")
	e2e.Eventually(t, "west to take a request alone", func() bool {
		code := c.Run("job", "run", "web-*").Code
		require.Contains(t, []int{5, 9}, code)
		return code == 9
	})
	startAgent(c, "web-1", t.TempDir())
	stopStrict := startAgent(c, "web-2", t.TempDir())
	require.Equal(t, "parked", awaitRun(c.User, "web-1", client.JobState{}).Cause)
	require.Equal(t, "cluster-unavailable", awaitRun(c.User, "web-2", client.JobState{}).Cause)
	stopStrict()

	c.Dev("start", "east")
	e2e.Eventually(t, "the parked backup's commit", func() bool { return c.Run("status", "--wait-healthy", "10s").Code == 0 })
	saved := c.List()
	require.Len(t, saved, 1)
	c.Restores(saved[0].ID, tree)
	admin := c.As(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	e2e.Eventually(t, "job status to show the commit", func() bool { return awaitRun(admin, "web-1", client.JobState{}).Cause == "" })
}

func TestZ8_ARebuiltMachineRepeatsNoRequestAndHidesNoFailure(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	failed, dir := stopFailedAgent(c), t.TempDir()
	c.Shell("printf '#!/bin/sh\\necho blank\\n' >" + dir + "/missing; chmod +x " + dir + "/missing")
	startAgent(c, "db", dir)
	var m client.Machine
	for range 3 { // calls of the new agent, which would have run the job after its first
		last := m.LastContact
		e2e.Eventually(t, "the agent's next call", func() bool {
			var machines []client.Machine
			c.JSON(&machines, "job", "status")
			m = machines[0]
			return m.LastContact.Sub(last).Seconds() > 1
		})
	}
	require.Equal(t, []any{failed.Cause, failed.Ended, false}, []any{m.Jobs[0].Cause, m.Jobs[0].Ended, m.Jobs[0].Running})
	require.Empty(t, c.List())
	c.OK("job", "run", "db")
	require.Empty(t, awaitRun(c.User, "db", failed).Cause)
}

func TestM4_ARunInWhichTheAgentIsKilledIsAFailure(t *testing.T) {
	t.Parallel()
	c, dir := e2e.StartCluster(t), t.TempDir()
	c.Shell("printf '#!/bin/sh\\nkill -9 $PPID; touch $0.ran\\n' >" + dir + "/dump; chmod +x " + dir + "/dump")
	setJob(c, "dump", "sources: db\ncommand: dump\nfile: dump\n")
	c.OK("job", "run", "db")
	reap := startAgent(c, "db", dir)
	e2e.Eventually(t, "the dump to kill its agent", func() bool {
		ran, _ := filepath.Glob(dir + "/dump.ran")
		return len(ran) > 0
	})
	reap()
	startAgent(c, "db", dir)
	require.Equal(t, "killed", awaitRun(c.User, "db", client.JobState{}).Cause)
}

func TestJobSetSaysThatANewNameStartsANewSeries(t *testing.T) {
	t.Parallel()
	c, file := e2e.StartCluster(t), filepath.Join(t.TempDir(), "job.yaml")
	for _, step := range []struct {
		name, saves string
		says        bool
	}{
		{"records", "command: a\nfile: a.sql", true},
		{"records", "command: a\nfile: a.sql\nrate: 1MiB", false},
		{"renamed", "command: b\nfile: a.sql", true},
		{"vm", "image: /dev/vdb\nfile: disk", true},
		{"files", "paths: /srv", false},
	} {
		e2e.WriteFile(t, file, []byte("sources: db\nwindow: 22:00-06:00\n"+step.saves))
		set := c.Run("job", "set", step.name, "--file", file)
		require.Zero(t, set.Code, set.Stderr)
		require.Equal(t, step.says, regexp.MustCompile("new series.*old backups stay").MatchString(set.Stderr), step)
	}
}

func TestJobSetTakesAnotherCommandOnlyForTheSameData(t *testing.T) {
	t.Parallel()
	c, file := e2e.StartCluster(t), filepath.Join(t.TempDir(), "job.yaml")
	setJob(c, "records", "sources: db\ncommand: a\nfile: a.sql\n")
	e2e.WriteFile(t, file, []byte("sources: db\nwindow: 22:00-06:00\ncommand: b\nfile: a.sql"))
	refused := c.Run("job", "set", "records", "--file", file)
	require.Equal(t, 2, refused.Code, refused.Stderr)
	require.Contains(t, refused.Stderr, "--same-data")
	set := c.Run("job", "set", "records", "--file", file, "--same-data")
	require.Zero(t, set.Code, set.Stderr)
	require.NotContains(t, set.Stderr, "new series")
}
