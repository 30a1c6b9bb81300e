package browse

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestPostgreSQLAnswersFromAMountedBackupAsTheManualSays(t *testing.T) {
	requireMountedPostgreSQLAnswers(t, "")
}

func TestAMountedPostgreSQLLeavesTheRealServersWALAlone(t *testing.T) {
	requireMountedPostgreSQLAnswers(t, "--waldir $dir/wal")
}

func requireMountedPostgreSQLAnswers(t *testing.T, initFlags string) {
	needFUSE(t)
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	c, dir, bin := e2e.StartCluster(t), e2e.ShortTempDir(t), needtest.PostgreSQL(t)
	c.Env = []string{"dir=" + dir, "bin=" + bin}
	c.Shell(`install -d -o postgres $dir $dir/wal; cd $dir
		runuser -u postgres -- $bin/initdb --pgdata live --no-sync --locale C ` + initFlags + `
		sql() { echo "$2" | runuser -u postgres -- $bin/postgres --single -F -D live $1; }
		sql postgres 'CREATE DATABASE records'
		sql records 'CREATE TABLE admissions AS SELECT generate_series(1, 44710)'
		lockvault backup live --source records-db; rm -r live`)
	const walSums = "find $dir/wal -type f -exec sha256sum {} + | sort"
	liveWAL := c.Shell(walSums)
	places := []string{"/var/tmp", dir, "/mnt/backups", mount(t, c.User).path, "/usr/lib/postgresql/15/bin", bin}
	output, err := c.TryShell(e2e.Recipe(t, "mount.md", "pg_ctl start", places...))
	_, _ = t.Output().Write([]byte(output))
	// The shell keeps the data folder open, as the server does for a moment after pg_ctl has seen it stop.
	c.Shell("look=$dir/look; cd $look; exec 3<data; " + e2e.Recipe(t, "mount.md", "pg_ctl stop"))
	require.NoDirExists(t, dir+"/look")
	require.NoError(t, err)
	require.Contains(t, output, "44710")
	require.Equal(t, liveWAL, c.Shell(walSums), "the second server wrote to the real one's WAL")
}
