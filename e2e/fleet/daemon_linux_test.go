package fleet

import (
	"os"
	"os/exec"
	"os/user"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

// agentWithDump returns the command for an agent whose one job runs a script.
func agentWithDump(c *e2e.Cluster, script string) *exec.Cmd {
	dir := c.T.TempDir()
	c.Shell("cat >" + dir + "/dump <<'END'\n#!/bin/bash\n" + script + "\nEND\nchmod +x " + dir + "/dump")
	setJob(c, "dump", "sources: db\ncommand: dump\nfile: dump\n")
	return c.WithNoLimit().Command("agent", "--source", "db", "--state", dir, "--commands", dir)
}

func startUntilTheEnd(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
}

func runJob(c *e2e.Cluster, earlier client.JobState) client.JobState {
	c.OK("job", "run", "db")
	return awaitRun(c.User, "db", earlier)
}

func TestMA6_AnAgentAndItsCommandsOutliveTheReaderOfTheLog(t *testing.T) {
	for _, fate := range []string{"gone", "stuck"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			reader, log, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer log.Close()
			if fate == "gone" {
				require.NoError(t, reader.Close())
			}
			c := e2e.StartCluster(t)
			agent := agentWithDump(c, "set -e; seq 100000 >&2; echo rows")
			agent.Stderr = log
			startUntilTheEnd(t, agent)
			require.Empty(t, runJob(c, client.JobState{}).Error)
		})
	}
}

func TestR17_AHangUpFailsAnAgentsDumpAndNoLaterOne(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	startUntilTheEnd(t, agentWithDump(c, `[ -e "$0.ran" ] || { touch "$0.ran"; kill -HUP $PPID; }; echo rows`))
	first := runJob(c, client.JobState{})
	require.Contains(t, first.Error, "hang-up")
	require.Empty(t, c.List())
	require.Empty(t, runJob(c, first).Error)
}

func TestMA8_AnAgentWithoutAHomeFindsItsOwn(t *testing.T) {
	t.Parallel()
	account, err := user.Current()
	require.NoError(t, err)
	c := e2e.StartCluster(t)
	agent := agentWithDump(c, `echo "home $HOME"`)
	agent.Env = slices.DeleteFunc(agent.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "HOME=") })
	startUntilTheEnd(t, agent)
	require.Empty(t, runJob(c, client.JobState{}).Error)
	require.Equal(t, "home "+account.HomeDir, strings.TrimSpace(c.OK("cat", "latest", "dump", "--source", "db")))
}

// The agent has the flags of 0.8.0's unit, with which it had the timer stand down. The timer's command is the packaged one.
func TestMA6_TheTimerSavesAPathThatIsAddedBesideAJob(t *testing.T) {
	t.Parallel()
	c, saved, added, dir := e2e.StartCluster(t), e2e.MakeTree(t, 1, 2, 10), t.TempDir(), t.TempDir()
	e2e.WriteFile(t, added+"/notes", []byte("new"))
	setJob(c, "files", "sources: db\npaths: %s\n", saved)
	startAgent(c, "db", dir, "--covered-file", dir+"/covered", "--timer-paths", saved)
	require.Empty(t, runJob(c, client.JobState{}).Error)
	require.NoFileExists(t, dir+"/covered")

	unit, err := os.ReadFile("../../packaging/systemd/lockvault-backup.service")
	require.NoError(t, err)
	require.NotContains(t, string(unit), "Condition")
	command := regexp.MustCompile(`\nExecStart=/usr/bin/(.*)`).FindSubmatch(unit)[1]
	c.Shell("OPTIONS='--source db' PATHS='" + saved + " " + added + "'; " + string(command))
	require.Equal(t, "new", c.OK("cat", c.List()[1].ID, added+"/notes"))
}
