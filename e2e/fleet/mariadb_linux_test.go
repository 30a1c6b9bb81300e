package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// mariaDB is a server that listens only on a socket in its own folder. That folder also has clients which reach no other server.
type mariaDB struct {
	t    *testing.T
	dir  string
	stop func()
}

func startMariaDB(t *testing.T) *mariaDB {
	db := &mariaDB{t: t, dir: e2e.ShortTempDir(t)}
	for _, name := range []string{"mariadb", "mariadb-dump", "mariadb-backup"} {
		script := fmt.Appendf(nil, "#!/bin/sh\nexec %s --no-defaults --socket=%s/socket --user=root \"$@\"\n", needtest.Program(t, name), db.dir)
		e2e.WriteFile(t, filepath.Join(db.dir, name), script)
		require.NoError(t, os.Chmod(filepath.Join(db.dir, name), 0o700))
	}
	install := exec.Command(needtest.Program(t, "mariadb-install-db"), db.flags("--auth-root-authentication-method=normal", "--skip-test-db", "--skip-name-resolve")...)
	output, err := install.CombinedOutput()
	require.NoError(t, err, "%s", output)
	db.start()
	return db
}

func (db *mariaDB) flags(more ...string) []string {
	flags := []string{"--no-defaults", "--datadir=" + db.dir + "/data", "--tmpdir=" + db.dir, "--innodb-log-file-size=16M", "--innodb-use-native-aio=0"}
	if os.Geteuid() == 0 {
		flags = append(flags, "--user=root")
	}
	return append(flags, more...)
}

func (db *mariaDB) start() {
	server := exec.Command(needtest.Program(db.t, "mariadbd"), db.flags("--skip-networking", "--socket="+db.dir+"/socket")...)
	server.Stderr = db.t.Output()
	require.NoError(db.t, server.Start())
	db.stop = sync.OnceFunc(func() { _ = server.Process.Kill(); _ = server.Wait() })
	db.t.Cleanup(db.stop)
	e2e.Eventually(db.t, "MariaDB to start", func() bool { return db.command("SELECT 1").Run() == nil })
}

func (db *mariaDB) command(statements string) *exec.Cmd {
	return exec.Command("/bin/sh", filepath.Join(db.dir, "mariadb"), "--default-character-set=utf8mb4", "--comments", "--binary-mode", "--skip-column-names", "--execute", statements)
}

func (db *mariaDB) sql(statements string) string {
	output, err := db.command(statements).CombinedOutput()
	require.NoError(db.t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// awaitSession returns the ID of a session that is in a state.
func (db *mariaDB) awaitSession(state string) (id string) {
	e2e.Eventually(db.t, "a session in the state "+state, func() bool {
		id = db.sql("SELECT id FROM information_schema.processlist WHERE state = '" + state + "'")
		return id != ""
	})
	return id
}

func (db *mariaDB) inPath() string { return "export PATH=" + db.dir + ":$PATH\n" }

const (
	mariaDBRecords = `CREATE DATABASE records CHARACTER SET utf8mb4; USE records;
		CREATE TABLE notes (id INT PRIMARY KEY, text TEXT, raw BLOB) SELECT seq id, CONCAT(MD5(seq), 'é😀\n') text, UNHEX(SHA2(seq, 256)) raw FROM seq_1_to_20000;
		CREATE TABLE scans (raw LONGBLOB) SELECT REPEAT(CHAR(0), 9000000) raw;
		CREATE TABLE wards (name TEXT);
		CREATE TRIGGER named BEFORE INSERT ON wards FOR EACH ROW SET NEW.name = UPPER(NEW.name);
		CREATE PROCEDURE counted() SELECT COUNT(*) FROM notes;
		CREATE EVENT tidy ON SCHEDULE EVERY 1 DAY DO DELETE FROM wards;`
	mariaDBSummary = `USE records; CHECKSUM TABLE notes, scans, wards; CALL counted();
		SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = 'records'; SELECT name FROM mysql.event`
)

func TestZ16_TheMariaDBRecipeSavesOnlyWholeDumps(t *testing.T) {
	t.Parallel()
	db, c, dir := startMariaDB(t), e2e.StartCluster(t), t.TempDir()
	follow := func(on *mariaDB, having string, oldNew ...string) {
		oldNew = append(oldNew, "/etc/lockvault", dir, "/var/tmp", dir, "01:00-04:00", window(6*time.Hour, 7*time.Hour))
		c.Shell(on.inPath() + "cd " + dir + "\n" + e2e.Recipe(t, "mariadb.md", having, oldNew...))
	}
	follow(db, "mariadb-dump")
	follow(db, "job set")
	c.Shell(db.inPath() + "lockvault agent --source db-records --state " + dir + " --commands " + dir + "/commands &")
	var last client.JobState
	run := func(meanwhile func()) (cause string) {
		c.OK("job", "run", "db-records")
		meanwhile()
		last = awaitRun(c.User, "db-records", last)
		return last.Cause
	}
	require.Equal(t, "command-failed", run(func() {}), "there is no such database")

	db.sql(mariaDBRecords)
	locker := db.command("LOCK TABLES records.wards WRITE; DO SLEEP(3600)")
	require.NoError(t, locker.Start())
	locking := db.awaitSession("User sleep")
	require.Equal(t, "command-failed", run(func() { db.sql("KILL " + db.awaitSession("Waiting for table metadata lock")) }), "it was dropped at its last table")
	db.sql("KILL " + locking)
	require.Error(t, locker.Wait())
	require.Empty(t, c.List())

	require.Empty(t, run(func() {}))
	want := db.sql(mariaDBSummary)
	follow(db, "mariadb-dump", "--databases records", "--databases records missing | gzip")
	require.Equal(t, "command-failed", run(func() {}), "the dump is piped, and fails after its first database")
	db.stop()
	follow(db, "mariadb-dump", "--databases records", "--databases records | gzip")
	require.Equal(t, "command-failed", run(func() {}), "the server is down, and the dump is piped")
	require.Len(t, c.List(), 1)

	fresh := startMariaDB(t)
	follow(fresh, "lockvault restore")
	require.Equal(t, want, fresh.sql(mariaDBSummary))
	require.Regexp(t, "20000\nnamed\ntidy$", want)
}
