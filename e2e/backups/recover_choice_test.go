//go:build unix

package backups

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func writePlan(t *testing.T, steps string, args ...any) string {
	plan := t.TempDir() + "/plan.yaml"
	e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore: ["+steps+"]", args...))
	return plan
}

func TestF342_NamesThatWereSavedOnceAreNotCalledBackWithOne(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	dated := func(daysAgo int) string { return time.Now().AddDate(0, 0, -daysAgo).Format(time.DateOnly) + ".log" }
	for source, names := range map[string][]string{"plain": {"a.log", "b.log", "c.log"}, "dated": {dated(1), dated(0)}} {
		recovered := func(more string, flags ...string) int {
			return c.Run(append([]string{"recover", writePlan(t, "{sources: %s, to: %s%s}", source, t.TempDir(), more)}, flags...)...).Code
		}
		for i, name := range names {
			c.OK("backup", "--source", source, "--once", "--stdin-name", name, "--", "echo", name)
			code := min(i, 1) * 2
			require.Equal(t, code, recovered(""), name)
			require.Equal(t, code, recovered("", "--rehearse"), name)
			require.Equal(t, code, recovered(", saved: '*.log'"), name)
		}
		require.Zero(t, recovered(", saved: "+names[0]))
		for _, name := range []string{"old.sql", "new.sql"} {
			c.OK("backup", "--source", source, "--stdin-name", name, "--", "echo", name)
		}
		require.Equal(t, 2, recovered(""))
		require.Zero(t, recovered(", saved: '*.sql'"), "one of these may have taken over from the other")
	}
}

func TestF353_ANameThatARepeatHasSavedOnceCountsToo(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	plan := writePlan(t, "{sources: logs, to: %s}", t.TempDir())
	save := func(name string, flags ...string) {
		c.OK(slices.Concat([]string{"backup", "--source", "logs", "--stdin-name", name}, flags, []string{"--", "echo", name})...)
	}
	save("a.log")
	save("b.log")
	c.OK("recover", plan, "--rehearse")
	save("a.log", "--once")
	require.Equal(t, 2, c.Run("recover", plan).Code)
}

func TestF353_ARepeatWithAKeepCountsToo(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, flags := range [][]string{nil, {"--once"}} {
		for _, name := range []string{"2026-01-01.log", "2026-01-02.log"} {
			c.OK(slices.Concat([]string{"backup", "--source", "logs", "--keep", "30d", "--stdin-name", name}, flags, []string{"--", "echo", name})...)
		}
	}
	for _, site := range []string{"east", "west"} {
		result := c.Run("recover", writePlan(t, "{sources: logs, to: %s}", t.TempDir()), "--site", site)
		require.Equal(t, 2, result.Code)
		require.Contains(t, result.Stderr, "saved with --once")
	}
}

func TestF344_ARepeatTakesNoNewerBackupWhenItsOwnHasGone(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	fails := func(code int, plan string) string {
		result := c.Run("recover", plan)
		require.Equal(t, code, result.Code, result.Stderr)
		return result.Stderr
	}
	// begin chooses a backup that it cannot put in place. The source then makes a newer one.
	begin := func(source string) (chosen, live, out, plan string) {
		live, out = folders(t, "ann"), t.TempDir()
		e2e.WriteFile(t, live+"/rows", []byte("sound"))
		chosen, plan = c.Backup(live, source).ID, writePlan(t, "{sources: %s, to: %s}", source, out)
		e2e.WriteFile(t, out+"/in-the-way", nil)
		fails(1, plan)
		require.NoError(t, os.Remove(out+"/in-the-way"))
		e2e.WriteFile(t, live+"/rows", []byte("spoilt"))
		c.Backup(live, source)
		return chosen, live, out, plan
	}

	chosen, _, out, plan := begin("redacted")
	c.OK("redact", chosen, "--path", "ann", "--yes")
	fails(4, plan)
	c.OK("recover", plan)
	require.Equal(t, "sound", string(must(os.ReadFile(out+"/rows"))))
	require.NoDirExists(t, out+"/ann")

	for source, afresh := range map[string][]string{"restarted": {"--restart"}, "moved": {"--at", "2999-01-01 00:00+00:00"}} {
		chosen, live, out, plan := begin(source)
		c.OK("erase", chosen, "--yes")
		fails(4, plan)
		require.Contains(t, fails(4, plan), `a later "at"`)
		require.NoFileExists(t, out+"/rows")
		c.OK(append([]string{"recover", plan}, afresh...)...)
		require.Equal(t, e2e.DescribeTree(t, live), e2e.DescribeTree(t, out))
	}
}

func TestF347_ARecoveryOfAQuickBackupNamesTheFullOne(t *testing.T) {
	t.Parallel()
	c, live := e2e.StartCluster(t), folders(t, "notes", "scans")
	recovered := func(flags ...string) string {
		result := c.Run(append([]string{"recover", writePlan(t, "{sources: ward, to: %s}", t.TempDir())}, flags...)...)
		require.Zero(t, result.Code, result.Stderr)
		return result.Stderr
	}
	full := c.Backup(live, "ward", "--exclude", "core").ID
	quick := c.Backup(live, "ward", "--exclude", "scans").ID
	for _, flags := range [][]string{nil, {"--rehearse"}, {"--last-normal"}} {
		result := c.Run(append([]string{"recover", writePlan(t, "{sources: ward, to: %s}", t.TempDir())}, flags...)...)
		require.Equal(t, 2, result.Code, result.Stderr)
		require.Contains(t, result.Stderr, full)
		require.Contains(t, recovered(append(flags, "--job", quick)...), full)
	}

	out := folders(t, "in-the-way")
	plan := writePlan(t, "{sources: ward, job: '%s', to: %s}", quick, out)
	require.Equal(t, 1, c.Run("recover", plan).Code)
	require.NoError(t, os.RemoveAll(out))
	require.Contains(t, c.Run("recover", plan).Stderr, full, "a repeat has the notes too")

	c.Backup(live, "ward")
	require.NotContains(t, recovered(), "leaves out")
}

func TestF350_ADrillOnAnotherClusterBringsNoSourceBack(t *testing.T) {
	t.Parallel()
	c, out := e2e.StartCluster(t), t.TempDir()
	plan := writePlan(t, "{sources: [db, web], to: '%s/{source}', overwrite: true}", out)
	live := folders(t, "rows")
	c.Backup(live, "db")
	require.Contains(t, c.Run("recover", plan).Stdout, "1 of 2 sources came back")

	// The folder and its config are now those of a new cluster.
	c.Dev("down")
	require.NoError(t, os.RemoveAll(c.Dir))
	c.Dev("up")
	e2e.WriteFile(t, live+"/rows/rows.txt", []byte("real"))
	c.Backup(live, "db")
	c.Backup(live, "web")
	require.Contains(t, c.Fails(1, "recover", plan), "another cluster")
	c.OK("recover", plan, "--restart")
	require.Equal(t, e2e.DescribeTree(t, live), e2e.DescribeTree(t, out+"/db"))
}
