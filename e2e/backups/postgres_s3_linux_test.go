package backups

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// s3Recipe returns a server whose folder is "old", and the code blocks under a heading of docs/s3-clients.md.
// The last is the one that follows any recovery.
func s3Recipe(t *testing.T, program, heading string) (*recipe, []string) {
	t.Parallel()
	needtest.Program(t, program)
	needtest.Program(t, "aws")
	r := newRecipe(t)
	recipes := r.WithS3().Recipes(r.home)
	r.env = append(r.env, strings.Fields(strings.ReplaceAll(recipes[""][0], "export ", ""))...)
	r.run(`aws --endpoint-url "$AWS_ENDPOINT_URL" s3 mb s3://db-records`)
	for i, block := range recipes[heading] {
		recipes[heading][i] = strings.ReplaceAll(block, "/var/lib/postgresql/data", r.home+"/old")
	}
	return r, append(recipes[heading], recipes["After a recovery"]...)
}

// requireRecoversToAMoment loses the server, and recovers it to a moment that proves too early.
// It then loses a site, and recovers to a later moment.
func (r *recipe) requireRecoversToAMoment(archiving, backup, recovery, afterwards string) {
	stop := r.start("old", archiving)
	r.sql("CREATE TABLE visits AS SELECT i FROM generate_series(1, 1000) i")
	r.run(backup)
	r.sql("INSERT INTO visits SELECT generate_series(1001, 50000); SELECT pg_sleep(1)") // pgBackRest dates backups in seconds
	r.env = append(r.env, "MOMENT="+r.sql("SELECT clock_timestamp()"))
	r.sql("INSERT INTO visits VALUES (0)")
	later := r.sql("SELECT clock_timestamp()")
	r.sql("DELETE FROM visits WHERE i > 10")
	r.archiveAll()
	stop(syscall.SIGQUIT)

	r.run("rm -r old\nmkdir -m 700 old\n" + recovery)
	stop = r.start("old", "")
	require.Equal(r.T, "50000", r.sql("SELECT count(*) FROM visits"))
	r.run(afterwards)
	require.NotContains(r.T, r.run("cat old/postgresql.auto.conf"), "recovery_target", "later base backups would carry it")
	r.sql("CREATE TABLE meanwhile ()")
	r.archiveAll()
	stop(syscall.SIGQUIT)

	r.Dev("kill", "east")
	r.env = append(r.env, "MOMENT="+later)
	r.run("rm -r old\nmkdir -m 700 old\n" + recovery)
	r.start("old", "archive_mode = off\n")
	require.Equal(r.T, "50001", r.sql("SELECT count(*) FROM visits"))

	// PostgreSQL takes any exit up to 125 for the end of the WAL, and goes live.
	fetch := strings.NewReplacer("%f", "0000000100000001000000FE", "%p", "pg_wal/fetched").Replace(r.sql("SHOW restore_command"))
	exitWith := func(settings string) string {
		return r.run("cd old; set +e; (" + settings + fetch + ") >/dev/null 2>&1; echo $?")
	}
	require.Equal(r.T, "1", exitWith(""))
	require.Equal(r.T, "255", exitWith("export AWS_SECRET_ACCESS_KEY=wrong PGBACKREST_REPO1_S3_KEY_SECRET=wrong; "))
}

func TestPgBackRestRecoversToAMomentOverS3(t *testing.T) {
	r, blocks := s3Recipe(t, "pgbackrest", "pgBackRest")
	require.NoError(t, os.WriteFile(r.home+"/pgbackrest.conf", []byte(blocks[0]), 0o644))
	r.env = append(r.env, "PGBACKREST_CONFIG="+r.home+"/pgbackrest.conf", "PGBACKREST_PG1_SOCKET_PATH="+r.home,
		"PGBACKREST_LOCK_PATH="+r.home, "PGBACKREST_LOG_PATH="+r.home, "PGBACKREST_SPOOL_PATH="+r.home)
	r.requireRecoversToAMoment(blocks[1], blocks[2], blocks[3], blocks[4])
}

func TestBarmanRecoversToAMomentOverS3(t *testing.T) {
	r, blocks := s3Recipe(t, "barman-cloud-backup", "Barman")
	r.requireRecoversToAMoment(blocks[0], blocks[1], blocks[2], blocks[3])
}

func TestTheBarmanRecipeRefusesAClonesWAL(t *testing.T) {
	r, blocks := s3Recipe(t, "barman-cloud-backup", "Barman")
	const segment = "000000010000000000000001"
	archive := strings.NewReplacer("%f", segment, "%p", "./"+segment).Replace(strings.Split(blocks[0], "'")[1])
	archive = "set +e; " + archive // as in PostgreSQL's shell
	partial := strings.ReplaceAll(archive, segment, segment+".partial")
	r.run("echo promoted > " + segment + ".partial\n" + partial) // Barman would give that in place of the segment
	r.run("echo real > " + segment + "\n" + archive)
	r.run(archive) // as after a crash
	require.Error(t, r.shell("echo clone > "+segment+"\n"+archive).Run())
	missed := "barman-cloud-wal-restore() { return 1; }\n" // as if the clone had looked just before the segment came
	require.Error(t, r.shell("bash <<'END'\n"+missed+archive+"\nEND").Run())
	require.Equal(t, "real", r.run(
		`aws --endpoint-url "$AWS_ENDPOINT_URL" s3 cp s3://db-records/barman/records/wals/0000000100000000/`+segment+" -"))
}
