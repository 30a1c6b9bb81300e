package backups

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestAPostgreSQLDumpRestoresIntoAnEqualDatabase(t *testing.T) {
	t.Parallel()
	bin, home := needtest.PostgreSQL(t), openToAll(t)
	c := e2e.StartCluster(t)
	// The server listens only on a socket in the test's own folder.
	line := func(program string, args ...string) []string {
		return append([]string{filepath.Join(bin, program), "--host", home, "--port", "5432", "--username", "tester"}, args...)
	}
	run := func(program string, args ...string) string {
		words := line(program, args...)
		output, err := exec.Command(words[0], words[1:]...).CombinedOutput()
		require.NoError(t, err, "%s: %s", program, output)
		return string(output)
	}

	initdb := unprivileged(exec.Command(bin+"/initdb", "--pgdata", home+"/data", "--username", "tester", "--auth", "trust", "--no-sync", "--locale", "C", "--encoding", "UTF8"))
	server := unprivileged(exec.Command(bin+"/postgres", "-D", home+"/data", "-k", home, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off"))
	initdb.Dir, server.Dir = home, home
	output, err := initdb.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT)
		_ = server.Wait()
	})
	e2e.Eventually(t, "PostgreSQL to start", func() bool {
		words := line("pg_isready", "--dbname", "postgres")
		return exec.Command(words[0], words[1:]...).Run() == nil
	})
	run("createdb", "records")
	run("pgbench", "--initialize", "--foreign-keys", "records")
	run("psql", "--command", `CREATE TABLE notes AS SELECT i, md5(i::text) || E'é\n' AS text, sha256(i::text::bytea) AS raw FROM generate_series(1, 20000) i`, "records")

	backup := []string{"backup", "--stdin-name", "records.dump", "--source", "records-db", "--site", "east", "--"}
	require.NotZero(t, c.Run(append(backup, line("pg_dump", "no-such-database")...)...).Code)
	require.Empty(t, c.List())
	c.OK(append(backup, line("pg_dump", "--format", "custom", "--compress", "0", "records")...)...)

	dest := t.TempDir()
	c.OK("restore", "latest", dest, "--source", "records-db", "--site", "west")
	run("createdb", "restored")
	run("pg_restore", "--exit-on-error", "--dbname", "restored", dest+"/records.dump")
	// Newer versions put a random key on two lines of each dump.
	randomKey := regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)
	want, got := randomKey.ReplaceAllString(run("pg_dump", "records"), ""), randomKey.ReplaceAllString(run("pg_dump", "restored"), "")
	require.Greater(t, len(want), 10<<20)
	require.True(t, want == got, "the dumps of the two databases differ")
}
