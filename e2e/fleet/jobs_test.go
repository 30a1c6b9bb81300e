//go:build unix

package fleet

import (
	"fmt"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// window returns hours that lie so far from now.
func window(from, to time.Duration) string {
	now := time.Now()
	return now.Add(from).Format("15:04") + "-" + now.Add(to).Format("15:04")
}

// setJob sets a job whose window will not open during the test.
func setJob(c *e2e.Cluster, name, format string, args ...any) {
	file := filepath.Join(c.T.TempDir(), "job.yaml")
	e2e.WriteFile(c.T, file, fmt.Appendf(nil, "window: "+window(6*time.Hour, 7*time.Hour)+"\n"+format, args...))
	c.OK("job", "set", name, "--file", file)
}

// startAgent runs a machine's agent, with all of its files in one folder.
func startAgent(c *e2e.Cluster, source, dir string, flags ...string) (stop func()) {
	machine := c.As(vault.Identity{Name: source, Roles: vault.RoleSource, Source: source}).WithNoLimit()
	agent := machine.Command("agent", "--state", dir, "--commands", dir)
	agent.Args = append(agent.Args, flags...)
	require.NoError(c.T, agent.Start())
	stop = sync.OnceFunc(func() {
		_ = agent.Process.Signal(syscall.SIGTERM)
		_ = agent.Wait()
	})
	c.T.Cleanup(stop)
	return stop
}

// awaitRun returns the state of a machine's only job, once a run has ended after an earlier state.
func awaitRun(u *e2e.User, source string, earlier client.JobState) (state client.JobState) {
	e2e.Eventually(u.T, "a run of "+source, func() bool {
		var machines []client.Machine
		if u.JSON(&machines, "job", "status", "--source", source); len(machines) == 1 && len(machines[0].Jobs) == 1 {
			state = machines[0].Jobs[0]
		}
		return state.Ended.After(earlier.Ended)
	})
	return state
}

func TestAnAgentFollowsItsJob(t *testing.T) {
	c := e2e.StartCluster(t)
	first, second, dir := e2e.MakeTree(t, 1, 5, 1000), e2e.MakeTree(t, 2, 5, 1000), t.TempDir()
	c.Fails(4, "job", "run", "laptop-1")
	setJob(c, "laptops", "sources: laptop-*\npaths: %s\nlock: 1d\n", first)
	stop := startAgent(c, "laptop-1", dir)
	c.OK("job", "run", "laptop-1")
	ran := awaitRun(c.User, "laptop-1", client.JobState{})
	require.Empty(t, ran.Error)

	stop()
	startAgent(c, "laptop-1", dir)
	setJob(c, "laptops", "sources: laptop-*\npaths: %s\n", second)
	c.OK("job", "run", "laptop-1")
	require.Empty(t, awaitRun(c.User, "laptop-1", ran).Error)
	saved := c.List("--source", "laptop-1")
	require.Len(t, saved, 2, "a restart repeats no request")
	require.NotNil(t, saved[0].LockedUntil)
	c.Restores(saved[0].ID, first)
	c.Restores(saved[1].ID, second)

	c.OK("job", "remove", "laptops")
	c.Fails(4, "job", "remove", "laptops")
	e2e.Eventually(t, "the agent to drop the job", func() bool {
		var machines []client.Machine
		c.JSON(&machines, "job", "status")
		return len(machines) == 1 && len(machines[0].Jobs) == 0
	})
	trail := c.OK("audit", "list")
	require.Contains(t, trail, "removed")
	require.Contains(t, trail, "asked to run now")
	require.NotContains(t, trail, first)
}

func TestEachFailureShowsUnderItsOwnCause(t *testing.T) {
	c := e2e.StartCluster(t)
	dir := t.TempDir()
	for name, script := range map[string]string{"good": "echo rows", "bad": "echo half; exit 3"} {
		c.Shell(fmt.Sprintf("printf '#!/bin/sh\\n%s\\n' >%s; chmod +x %[2]s", script, filepath.Join(dir, name)))
	}
	e2e.WriteFile(t, filepath.Join(dir, "disk"), e2e.RandomBytes(1, 200_000))
	c.OK("quota", "set", "large", "64KiB")
	planted := map[string]struct{ job, cause string }{
		"typo":      {"paths: /no/such/patient", "missing-path"},
		"db-good":   {"command: good\nfile: db.sql", ""},
		"db-bad":    {"command: bad\nfile: db.sql", "command-failed"},
		"db-absent": {"command: ls\nfile: db.sql", "command-failed"},
		"vm":        {"image: " + dir + "/disk\nfile: disk.img", ""},
		"large":     {"paths: " + e2e.MakeTree(t, 3, 5, 100_000), "quota-full"},
	}
	for source, p := range planted {
		c.OK("credential", "invite", source) // so that the report expects it
		setJob(c, source, "sources: %s\n%s\n", source, p.job)
		c.OK("job", "run", source)
		startAgent(c, source, dir)
	}
	auditor := c.As(vault.Identity{Name: "auditor", Roles: vault.RoleAuditor})
	for source, p := range planted {
		state := awaitRun(c.User, source, client.JobState{})
		require.Equal(t, p.cause, state.Cause, "%s: %s", source, state.Error)
	}
	report := auditor.OK("report")
	require.Regexp(t, `command-failed +2\nmissing-path +1\nquota-full +1\n`, report)
	require.Regexp(t, `typo .* missing-path`, report)
	require.Contains(t, auditor.OK("report", "--csv"), "cause,command-failed,,,2,,")
	require.Contains(t, c.OK("job", "status"), "/no/such/patient")
	require.NotContains(t, auditor.OK("job", "status"), "patient", "an auditor may read no paths")
	var seen []client.Machine
	c.As(vault.Identity{Name: "dba", Roles: vault.RoleRestore, Source: "db-*"}).JSON(&seen, "job", "status")
	require.Len(t, seen, 3)
	require.Equal(t, "rows\n", c.OK("cat", "latest", "db.sql", "--source", "db-good"))
	require.Empty(t, c.List("--source", "db-bad"))
}

func TestN59_AJobsKeepNeedsASecondPerson(t *testing.T) {
	c := e2e.StartCluster(t)
	dir := t.TempDir()
	for _, name := range []string{"alice", "bob"} {
		c.OK("credential", "issue", name, "--role", "compliance", "--out", filepath.Join(dir, name))
	}
	admin, alice := c.As(vault.Identity{Name: "admin", Roles: vault.RoleAdmin}), e2e.NewUser(t, filepath.Join(dir, "alice"))
	set := func(terms string) []string {
		file := filepath.Join(dir, "job.yaml")
		e2e.WriteFile(t, file, []byte("sources: '*'\npaths: /home\nwindow: 22:00-06:00\n"+terms))
		return []string{"job", "set", "all", "--file", file}
	}
	admin.OK(set("")...)
	admin.Fails(2, set("lock: 99y")...)
	admin.Fails(8, set("keep: 1s")...)
	var waiting []struct{ ID string }
	alice.JSON(&waiting, "approval", "list")
	alice.OK("approval", "grant", waiting[0].ID)
	admin.OK(set("keep: 1s")...)
	admin.OK(set("keep: 1s\npark: yes")...)
}

func TestI13_AJobWithAPatternThatNoBackupTakesIsRefused(t *testing.T) {
	t.Parallel()
	c, file := e2e.StartCluster(t), filepath.Join(t.TempDir(), "job.yaml")
	e2e.WriteFile(t, file, []byte("sources: pc\nwindow: 22:00-06:00\npaths: /home\nexclude: ['Scans [old']\n"))
	require.Contains(t, c.Fails(2, "job", "set", "wards", "--file", file), "Scans [old")
	setJob(c, "windows", "sources: ['ward pc']\npaths: %s\nexclude: %s\n", `C:\Users`, `C:\Users\Public\`)
}

// stopFailedAgent returns the state in which an agent has left its one job.
func stopFailedAgent(c *e2e.Cluster) client.JobState {
	setJob(c, "dump", "sources: db\ncommand: missing\nfile: dump\n")
	defer startAgent(c, "db", c.T.TempDir())()
	c.OK("job", "run", "db")
	return awaitRun(c.User, "db", client.JobState{})
}

func TestI12_ARestartForgetsNoAgentThatHasStopped(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	failed := stopFailedAgent(c)
	c.Dev("down")
	c.Dev("up")
	var machines []client.Machine
	c.JSON(&machines, "job", "status")
	require.Len(t, machines, 1)
	failed.Error = "" // no node writes that down
	require.Equal(t, []client.JobState{failed}, machines[0].Jobs)
}
