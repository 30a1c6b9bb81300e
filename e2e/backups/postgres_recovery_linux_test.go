package backups

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// The test runs the manual's own commands and settings.
func TestPostgreSQLIsRecoveredToAMomentByTheManual(t *testing.T) {
	t.Parallel()
	bin, home := postgresPrograms(t), openToAll(t)
	c := e2e.StartCluster(t)
	for name, from := range map[string]string{"lockvault": e2e.Binary(t), "client.json": c.Config} {
		content, err := os.ReadFile(from)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(home, name), content, 0o755))
	}
	page, err := os.ReadFile("../../docs/postgresql.md")
	require.NoError(t, err)
	configs := strings.NewReplacer("/var/lib/postgresql/wal.json", home+"/client.json", "/var/lib/postgresql/db.json", home+"/client.json")
	blocks := regexp.MustCompile("(?s)```[a-z]+\n(.*?)```").FindAllStringSubmatch(configs.Replace(string(page)), -1)
	require.Len(t, blocks, 4)
	archiving, baseBackup, unpacking, recovering := blocks[0][1], blocks[1][1], blocks[2][1], blocks[3][1]

	env := []string{"PATH=" + home + ":" + bin + ":/usr/bin:/bin", "HOME=" + home, "PGHOST=" + home, "PGUSER=tester", "PGDATABASE=postgres"}
	shell := func(script string) *exec.Cmd {
		command := unprivileged(exec.Command("/bin/sh", "-ec", script))
		command.Dir, command.Env = home, env
		return command
	}
	run := func(script string) string {
		output, err := shell(script).CombinedOutput()
		require.NoError(t, err, "%s: %s", script, output)
		return strings.TrimSpace(string(output))
	}
	says := func(query string) func() bool {
		return func() bool { answer, _ := shell(`psql -Atc "` + query + `"`).Output(); return string(answer) == "t\n" }
	}
	// The server listens only on a socket in the test's own folder.
	start := func(data, settings string) (stop func()) {
		run(fmt.Sprintf("cat >> %s/postgresql.conf <<'END'\n%sEND", data, settings))
		server := shell("exec postgres -D " + data + " -k " + home + " -c listen_addresses= -c fsync=off")
		server.Stderr = t.Output()
		require.NoError(t, server.Start())
		stop = func() { _ = server.Process.Signal(syscall.SIGINT); _ = server.Wait() }
		t.Cleanup(stop)
		e2e.Eventually(t, "PostgreSQL to take writes", says("SELECT NOT pg_is_in_recovery()"))
		return stop
	}
	sql := func(query string) string { return run(`psql -v ON_ERROR_STOP=1 -Atqc "` + query + `"`) }

	run("initdb --pgdata old --username tester --auth trust --no-sync --locale C --wal-segsize 1")
	stop := start("old", archiving)
	sql("CREATE TABLE visits AS SELECT i FROM generate_series(1, 1000) i")
	run(baseBackup)
	sql("INSERT INTO visits SELECT generate_series(1001, 50000)")
	early := sql("SELECT clock_timestamp()")
	sql("INSERT INTO visits VALUES (0)")
	later := sql("SELECT clock_timestamp()")
	sql("DELETE FROM visits WHERE i > 10")
	run(baseBackup)
	archiveAll := func() {
		last := sql("SELECT pg_walfile_name(pg_switch_wal())")
		e2e.Eventually(t, "the WAL to be archived", says("SELECT last_archived_wal >= '"+last+"' FROM pg_stat_archiver"))
	}
	archiveAll()
	stop()

	segments := c.List("--source", "wal-records")
	require.Greater(t, len(segments), 5)
	thinned := c.OK("policy", "preview", "all", "--sources", "*", "--keep-all", "1s", "--daily", "1", "--json")
	for _, segment := range segments {
		require.NotContains(t, thinned, segment.ID)
	}
	require.NotContains(t, c.OK("list", "--source", "wal-records"), "shrunk", "that would raise an alert each night")

	recoverTo := func(data, moment, settings string) (stop func()) {
		env = append(env, "MOMENT="+moment, "PGDATA="+home+"/"+data)
		run("mkdir " + data + "\n" + unpacking)
		return start(data, strings.Replace(recovering, "2027-01-04 17:55:00+00", moment, 1)+settings)
	}
	// The first try proves too early, but has archived a timeline of its own by then.
	stop = recoverTo("first", early, "")
	require.Equal(t, "50000", sql("SELECT count(*) FROM visits"))
	sql("CREATE TABLE meanwhile ()")
	archiveAll()
	stop()

	c.Dev("kill", "east")
	recoverTo("second", later, "archive_mode = off\n")
	require.Equal(t, "50001", sql("SELECT count(*) FROM visits"))
}
