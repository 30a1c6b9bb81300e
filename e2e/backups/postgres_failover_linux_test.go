package backups

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// failOver has a new standby stream 20 more rows, kills its primary, and promotes it. It returns how to stop the new primary.
func (r *recipe) failOver(standby, port string, stopPrimary func(syscall.Signal)) (stop func(syscall.Signal)) {
	r.run("pg_basebackup --pgdata " + standby + " --write-recovery-conf --checkpoint fast --no-sync")
	r.sql("CREATE TABLE before_" + standby + " ()")
	r.archiveAll()
	stop = r.launch(standby, "port = "+port+"\n")
	r.sql("INSERT INTO visits SELECT generate_series(1, 20)")
	rows := r.sql("SELECT count(*) FROM visits")
	r.env = append(r.env, "PGPORT="+port)
	r.await("the standby to catch up", "SELECT count(*) = "+rows+" FROM visits")
	stopPrimary(syscall.SIGQUIT)
	require.Equal(r.T, "t", r.sql("SELECT pg_promote()"))
	return stop
}

func TestI1_ThePostgreSQLRecipeDoesNotGoLiveBeforeAFailover(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	stop := r.start("old", r.archiving+"wal_keep_size = 64MB\n")
	r.sql("CREATE TABLE visits (i int)")
	r.run(r.baseBackup)
	r.sql("INSERT INTO visits SELECT generate_series(1, 100)")
	for _, standby := range [][2]string{{"second", "5433"}, {"third", "5434"}} {
		stop = r.failOver(standby[0], standby[1], stop)
		r.sql("INSERT INTO visits SELECT generate_series(1, 1000)")
		r.archiveAll()
	}
	stop(syscall.SIGQUIT)

	const advice = "recovery_target_timeline = 3"
	r.requireRecoveryStops("whole", advice)
	stop = r.start("whole", "recovery_target_name = ''\n"+advice+"\n")
	require.Equal(t, "2140", r.sql("SELECT count(*) FROM visits"))
	stop(syscall.SIGQUIT)

	r.start("short", strings.Replace(r.unpackNewest("short"), "wal-fetch", "wal-fetch --end-at-branch", 1))
	require.Equal(t, "120", r.sql("SELECT count(*) FROM visits"), "the last 20 are in the partial segment")
}

func TestI1_ARecoveryOfEverythingStopsForAServerThatWasRecoveredToAMoment(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	stop := r.start("old", r.archiving)
	r.sql("CREATE TABLE visits (i int)")
	r.run(r.baseBackup)
	moment := r.sql("SELECT clock_timestamp()")
	for range 2 {
		r.sql("INSERT INTO visits VALUES (0)")
		r.archiveAll()
	}
	stop(syscall.SIGQUIT)
	r.unpack("mended", moment)
	stop = r.start("mended", strings.Replace(r.recovering, "2027-01-04 17:55:00+00", moment, 1))
	r.sql("INSERT INTO visits VALUES (7)")
	r.archiveAll()
	stop(syscall.SIGQUIT)

	const advice = "recovery_target_timeline = 2"
	r.recovering = strings.Replace(r.recovering, "wal-fetch", "wal-fetch --all", 1)
	r.requireRecoveryStops("passed", advice)
	r.start("whole", r.unpackNewest("whole")+advice+"\n")
	require.Equal(t, "7", r.sql("SELECT i FROM visits"))
}

func TestF348_AnOldSegmentThatOutlivesAHistoryFileStopsNoLaterRecovery(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	stop := r.start("old", r.archiving+"wal_keep_size = 64MB\n")
	r.sql("CREATE TABLE visits (i int)")
	stop = r.failOver("second", "5433", stop)
	r.run(r.baseBackup)
	r.sql("INSERT INTO visits VALUES (0)")
	r.archiveAll()
	stop(syscall.SIGQUIT)

	var saved []struct{ ID, Top string }
	r.JSON(&saved, "list", "--source", "wal-records")
	history := slices.IndexFunc(saved, func(s struct{ ID, Top string }) bool { return s.Top == "00000002.history" })
	require.Positive(t, history)
	r.OK("erase", saved[history].ID, "--yes")

	r.start("whole", r.unpackNewest("whole"))
	require.Equal(t, "21", r.sql("SELECT count(*) FROM visits"))
	require.Contains(t, r.Fails(1, "wal-fetch", "00000002.history", "--source", "wal-records"), "has a gap", "for a server that lacks the file")
}

func TestF349_TheBaseBackupAfterAFailoverOutlastsTheDailyPolicy(t *testing.T) {
	t.Parallel()
	r := newRecipe(t)
	flags := regexp.MustCompile("Take a base backup (?:with `(.*?)` )?after each failover").FindSubmatch(must(os.ReadFile("../../docs/postgresql.md")))
	require.NotNil(t, flags)
	stop := r.start("old", r.archiving+"wal_keep_size = 64MB\n")
	r.sql("CREATE TABLE visits (i int)")
	r.run(r.baseBackup)
	r.failOver("second", "5433", stop)
	r.run(strings.Replace(r.baseBackup, "--source", string(flags[1])+" --source", 1))
	r.run(r.baseBackup)

	saved := r.List("--source", "db-records")
	require.Len(t, saved, 3)
	require.NotContains(t, r.OK("policy", "preview", "db", "--sources", "db-*", "--keep-all", "1s", "--daily", "37", "--json"), saved[1].ID)
}
