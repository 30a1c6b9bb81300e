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
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// recipe follows the code blocks of docs/postgresql.md as they are printed.
type recipe struct {
	*e2e.Cluster
	home                                         string
	env                                          []string
	archiving, baseBackup, unpacking, recovering string
}

// newRecipe also makes a server's folder, called "old".
func newRecipe(t *testing.T) *recipe {
	bin, home := needtest.PostgreSQL(t), openToAll(t)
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
	r := &recipe{Cluster: c, home: home}
	r.archiving, r.baseBackup, r.unpacking, r.recovering = blocks[0][1], blocks[1][1], blocks[2][1], blocks[3][1]
	r.env = []string{"PATH=" + home + ":" + bin + ":/usr/bin:/bin", "HOME=" + home, "PGHOST=" + home, "PGUSER=tester", "PGDATABASE=postgres"}
	r.run("initdb --pgdata old --username tester --auth trust --no-sync --locale C --wal-segsize 1")
	return r
}

func (r *recipe) shell(script string) *exec.Cmd {
	command := unprivileged(exec.Command("/bin/sh", "-ec", script))
	command.Dir, command.Env = r.home, r.env
	return command
}

func (r *recipe) run(script string) string {
	output, err := r.shell(script).CombinedOutput()
	require.NoError(r.T, err, "%s: %s", script, output)
	return strings.TrimSpace(string(output))
}

func (r *recipe) sql(query string) string {
	return r.run(`psql -v ON_ERROR_STOP=1 -Atqc "` + query + `"`)
}

func (r *recipe) await(what, query string) {
	e2e.Eventually(r.T, what, func() bool {
		answer, _ := r.shell(`psql -Atc "` + query + `"`).Output() // the server may be starting
		return string(answer) == "t\n"
	})
}

// server listens only on a socket in the test's own folder.
func (r *recipe) server(data, settings string) *exec.Cmd {
	r.run(fmt.Sprintf("cat >> %s/postgresql.conf <<'END'\n%sEND", data, settings))
	return r.shell("exec postgres -D " + data + " -k " + r.home + " -c listen_addresses= -c fsync=off")
}

// start returns once the server takes writes. A stop with SIGQUIT archives nothing more.
func (r *recipe) start(data, settings string) (stop func(syscall.Signal)) {
	stop = r.launch(data, settings)
	r.await("PostgreSQL to take writes", "SELECT NOT pg_is_in_recovery()")
	return stop
}

func (r *recipe) launch(data, settings string) (stop func(syscall.Signal)) {
	server := r.server(data, settings)
	server.Stderr = r.T.Output()
	require.NoError(r.T, server.Start())
	stop = func(how syscall.Signal) { _ = server.Process.Signal(how); _ = server.Wait() }
	r.T.Cleanup(func() { stop(syscall.SIGINT) })
	return stop
}

// archiveAll returns the name of the last segment.
func (r *recipe) archiveAll() string {
	last := r.sql("SELECT pg_walfile_name(pg_switch_wal())")
	r.await("the WAL to be archived", "SELECT last_archived_wal >= '"+last+"' FROM pg_stat_archiver")
	return last
}

func (r *recipe) unpack(data, moment string) {
	r.env = append(r.env, "MOMENT="+moment, "PGDATA="+r.home+"/"+data)
	r.run("mkdir " + data + "\n" + r.unpacking)
}

// unpackNewest returns the settings with which a trial copy recovers all that was archived.
func (r *recipe) unpackNewest(data string) (settings string) {
	r.unpack(data, "2200-01-01 00:00:00+00")
	return regexp.MustCompile(`recovery_target_(time|action) .*\n`).ReplaceAllString(r.recovering, "") + "archive_mode = off\n"
}

// requireRecoveryStops checks that a recovery of all that was archived ends the server, with this message.
func (r *recipe) requireRecoveryStops(data, message string) {
	// If it reached the end of the WAL, this would have it say so and shut down.
	settings := r.unpackNewest(data) + "recovery_target_name = 'none'\n"
	output, err := r.server(data, settings).CombinedOutput()
	require.Error(r.T, err)
	require.Contains(r.T, string(output), message)
	require.NotContains(r.T, string(output), "recovery ended before")
}

// The test runs the manual's own commands and settings.
func TestPostgreSQLIsRecoveredToAMomentByTheManual(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	c := r.Cluster
	stop := r.start("old", r.archiving)
	r.sql("CREATE TABLE visits AS SELECT i FROM generate_series(1, 1000) i")
	r.run(r.baseBackup)
	r.sql("INSERT INTO visits SELECT generate_series(1001, 50000)")
	early := r.sql("SELECT clock_timestamp()")
	r.sql("INSERT INTO visits VALUES (0)")
	later := r.sql("SELECT clock_timestamp()")
	r.sql("DELETE FROM visits WHERE i > 10")
	r.run(r.baseBackup)
	r.archiveAll()
	stop(syscall.SIGINT)

	segments := c.List("--source", "wal-records")
	require.Greater(t, len(segments), 5)
	thinned := c.OK("policy", "preview", "all", "--sources", "*", "--keep-all", "1s", "--daily", "1", "--json")
	for _, segment := range segments {
		require.NotContains(t, thinned, segment.ID)
	}
	require.NotContains(t, c.OK("list", "--source", "wal-records"), "shrunk", "that would raise an alert each night")

	recoverTo := func(data, moment, settings string) (stop func(syscall.Signal)) {
		r.unpack(data, moment)
		return r.start(data, strings.Replace(r.recovering, "2027-01-04 17:55:00+00", moment, 1)+settings)
	}
	// The first try proves too early, but has archived a timeline of its own by then.
	stop = recoverTo("first", early, "")
	require.Equal(t, "50000", r.sql("SELECT count(*) FROM visits"))
	r.sql("CREATE TABLE meanwhile ()")
	r.archiveAll()
	stop(syscall.SIGINT)

	c.Dev("kill", "east")
	r.recovering = strings.Replace(r.recovering, "wal-fetch", "wal-fetch --one-site", 1)
	recoverTo("second", later, "archive_mode = off\n")
	require.Equal(t, "50001", r.sql("SELECT count(*) FROM visits"))
}

func TestThePostgreSQLRecipeStopsAtAClonesWALAndAtAGap(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	stop := r.start("old", r.archiving)
	r.sql("CREATE TABLE visits (who text)")
	r.run(r.baseBackup)
	r.archiveAll()
	stop(syscall.SIGINT)
	r.run("cp -a old clone")
	stop = r.start("old", "")
	var segments []string
	for range 4 {
		r.sql("INSERT INTO visits VALUES ('real')")
		segments = append(segments, r.archiveAll())
	}
	stop(syscall.SIGQUIT)

	saved := r.List("--source", "wal-records")
	stop = r.start("clone", "")
	r.sql("INSERT INTO visits VALUES ('clone'); SELECT pg_switch_wal()")
	r.await("the clone to be refused", "SELECT failed_count > 0 FROM pg_stat_archiver")
	stop(syscall.SIGQUIT)
	require.Len(t, r.List("--source", "wal-records"), len(saved))
	stop = r.start("whole", r.unpackNewest("whole"))
	require.Equal(t, "real real real real", r.sql("SELECT string_agg(who, ' ') FROM visits"))
	stop(syscall.SIGQUIT)

	// As a clone does that still has the recipe without --once.
	r.run("lockvault backup --config client.json --source wal-records --stdin-name " + segments[0] + " < clone/pg_wal/" + segments[0])
	r.requireRecoveryStops("doubled", "stored with two contents")
	r.Fails(3, "cat", "latest", segments[0], "--once", "--source", "wal-records")
	r.OK("erase", "latest", "--job", segments[0], "--source", "wal-records", "--yes")

	r.OK("erase", saved[len(saved)-3].ID, "--yes")
	r.requireRecoveryStops("gap", "the WAL has a gap")
}

func TestThePostgreSQLRecipesBaseBackupOutlastsCheckpoints(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	stop := r.start("old", r.archiving)
	r.sql("CREATE TABLE visits AS SELECT i FROM generate_series(1, 1000) i")
	// This stands in for a large database. The server waits while its output is not read.
	const slow = `#!/bin/bash
set -o pipefail
%s/pg_basebackup "$@" | { dd bs=512 count=1 status=none; while [ ! -e go-on ]; do sleep 0.1; done; cat; } && [ ! -e fail ]
`
	require.NoError(t, os.WriteFile(r.home+"/pg_basebackup", fmt.Appendf(nil, slow, needtest.PostgreSQL(t)), 0o755))
	backup := r.shell(r.baseBackup)
	backup.Stderr = t.Output()
	require.NoError(t, backup.Start())
	t.Cleanup(func() { _ = os.WriteFile(r.home+"/go-on", nil, 0o644) })
	r.await("the base backup to begin", "SELECT phase = 'streaming database files' FROM pg_stat_progress_basebackup")
	for range 4 {
		r.sql("INSERT INTO visits SELECT generate_series(1, 1000)")
		r.archiveAll()
		r.sql("CHECKPOINT")
	}
	r.run("touch go-on")
	require.NoError(t, backup.Wait())

	r.run("touch fail")
	require.Error(t, r.shell(r.baseBackup).Run())
	require.Len(t, r.List("--source", "db-records"), 1)
	r.await("the slots to go", "SELECT count(*) = 0 FROM pg_replication_slots")
	stop(syscall.SIGQUIT)

	// It holds all the WAL that it needs.
	r.unpackNewest("alone")
	r.run("rm alone/recovery.signal")
	r.start("alone", "archive_mode = off\n")
	require.Equal(t, "5000", r.sql("SELECT count(*) FROM visits"))
}

func TestF149_ARecoveryDoesNotGoLiveOnAnotherServersEarlierWAL(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	r.run(`initdb --pgdata other --no-sync --locale C --wal-segsize 1; first=$(ls other/pg_wal | head -1)
		lockvault backup --config client.json --source wal-records --once --stdin-name $first <other/pg_wal/$first`)
	stop := r.start("old", "")
	r.sql("CREATE TABLE visits (); SELECT pg_switch_wal()")
	r.run(r.baseBackup)
	stop(syscall.SIGQUIT)
	r.requireRecoveryStops("new", "is another server's")
}
