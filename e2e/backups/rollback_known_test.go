//go:build unix

package backups

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_F1a(t *testing.T) {
	t.Parallel()
	c, root := e2e.StartCluster(t), folders(t, "etc", "lib", "home", "var/lib/db", "var/www", "var/log")
	saveUnder(c, "web", root, "var home")
	saveUnder(c, "web", root, "etc lib")
	live := root + "/var/lib/db/today"
	e2e.WriteFile(t, live, []byte("in no backup"))
	c.Run("restore", "latest", root+"/var", "--source", "web", "--delete")
	_, err := os.Stat(live)
	knowntest.Expect(t, err == nil, "a rollback deletes nothing in a folder beside the backup's named paths")
}

func TestKnownBug_F2a(t *testing.T) {
	t.Parallel()
	c, rescued := e2e.StartCluster(t), folders(t, "records")
	c.Backup(folders(t, "records"), "web")
	c.OK("backup", "--stdin-name", "records", "--source", "web", "--", "echo", "dump")
	live := rescued + "/records/records.txt"
	require.FileExists(t, live)
	c.Run("restore", "latest", rescued, "--source", "web", "--overwrite")
	_, err := os.Stat(live)
	knowntest.Expect(t, err == nil, "a dump that is chosen by its date replaces no folder of another job")
}

func TestKnownBug_F6a(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	night := func() {
		for _, name := range []string{"db-records.sql", "db-billing.sql"} {
			c.OK("backup", "--stdin-name", name, "--source", "db", "--", "echo", name)
		}
	}
	night()
	first := c.List()
	night()
	for _, b := range first {
		c.OK("erase", b.ID, "--yes")
	}
	_, result := recoverStep(t, c, "db", "db-*.sql")
	knowntest.Expect(t, result.Code == 2, "a step that matches two dumps saved in turn fails, even if only one night is left")
}
