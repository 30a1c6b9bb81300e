//go:build unix

package backups

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func requireNoFit(t *testing.T, c *e2e.Cluster, source, dest string) {
	before := e2e.DescribeTree(t, dest)
	result := c.Run("restore", "latest", dest, "--source", source, "--delete", "--yes")
	require.Contains(t, result.Stderr, "does not fit")
	require.Equal(t, 1, result.Code)
	require.Equal(t, before, e2e.DescribeTree(t, dest))
}

func TestF2_ADestinationIsJudgedWhateverLeadsToIt(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for source, one := range map[string]struct{ named, dest string }{
		"below":              {"home", "data/users/ana"},
		"above":              {"home", "data"},
		"below-one-of-two":   {"home etc", "data/users/ana"},
		"F12-empty-at-first": {"home", "data/users/unmounted"},
		"F12-made-since":     {"home", "data/users/new"},
	} {
		t.Run(source, func(t *testing.T) {
			root := folders(t, "data/users/ana", "data/users/bob", "data/db", "etc")
			require.NoError(t, os.Symlink("data/users", root+"/home"))
			require.NoError(t, os.Mkdir(root+"/home/unmounted", 0o755))
			saveUnder(c, source, root, one.named)
			dest := filepath.Join(root, one.dest)
			require.NoError(t, os.MkdirAll(dest, 0o755))
			e2e.WriteFile(t, dest+"/today", []byte("in no backup"))
			requireNoFit(t, c, source, dest)
		})
	}
}

func TestF1a_AFolderOfARescuedDiskIsWipedOnlyWithYes(t *testing.T) {
	t.Parallel()
	c, dest := e2e.StartCluster(t), folders(t, "ana")+"/ana"
	id := c.Backup(folders(t, "ana", "bob"), "homes").ID
	require.Contains(t, c.Fails(1, "restore", id, dest, "--delete"), "no copy of the top")
	require.FileExists(t, dest+"/ana.txt")
	c.OK("restore", id, dest, "--delete", "--yes")
	require.NoFileExists(t, dest+"/ana.txt")

	// A folder under the top that is not laid out like it is not wiped even then.
	root := folders(t, "etc", "lib", "home", "var/lib/db", "var/www", "var/log")
	saveUnder(c, "web", root, "var home")
	saveUnder(c, "web", root, "etc lib")
	c.Fails(1, "restore", "latest", root+"/var", "--source", "web", "--delete")
	requireNoFit(t, c, "web", root+"/var")
	require.FileExists(t, root+"/var/lib/db/db.txt")
}

func TestARedactedCopyIsReadAsItsOriginalWas(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	// run saves some paths in a source that is named after the case, and redacts one.
	run := func(source, named, exclude, gone string, check func(t *testing.T, source, srv string)) {
		t.Run(source, func(t *testing.T) {
			srv := folders(t, "srv/www", "srv/db/live", "srv/patients/ann", "srv/sites/main", "srv/ann", "srv/scanner", "big/ann", "big/bob") + "/srv"
			require.NoError(t, os.Symlink("../big", srv+"/mail"))
			c.OK("redact", saveUnder(c, source, srv, named, "--exclude", exclude), "--path", gone, "--yes")
			check(t, source, srv)
		})
	}
	rollBack := func(source, srv string) e2e.Result {
		return c.Run("restore", "latest", srv, "--source", source, "--delete", "--yes")
	}
	deletes := func(path string) func(*testing.T, string, string) {
		return func(t *testing.T, source, srv string) {
			e2e.WriteFile(t, srv+path, nil)
			result := rollBack(source, srv)
			require.NoFileExists(t, srv+path)
			require.FileExists(t, srv+"/db/live/live.txt")
			require.FileExists(t, srv+"/scanner/scanner.txt")
			require.Zero(t, result.Code, result.Stderr)
		}
	}
	keepsLink := func(t *testing.T, source, srv string) {
		result := rollBack(source, srv)
		require.FileExists(t, srv+"/mail/bob/bob.txt")
		require.Contains(t, result.Stderr, "a link stands here")
	}
	namesNoTop := func(t *testing.T, source, srv string) {
		_, result := recoverStep(t, c, source, srv)
		require.Equal(t, 4, result.Code, "no backup names the top")
	}
	run("F3-braces", ".", "./{cache/planner,db/live}", "patients/ann", deletes("/www/new"))
	run("F4-top", "www patients/ann", "*.tmp", "patients/ann", func(t *testing.T, source, srv string) {
		requireNoFit(t, c, source, filepath.Dir(srv))
		deletes("/www/new")(t, source, srv)
	})
	run("F5-link", "www db mail/ann", "*.tmp", "mail/ann", keepsLink)
	run("F5-link-in-a-named-path", ". mail/ann", "*.tmp", "mail/ann", keepsLink)
	run("F5-longer-word", ".", "scanner", "patients/ann", func(t *testing.T, source, srv string) {
		e2e.WriteFile(t, srv+"/www/new", nil)
		result := rollBack(source, srv)
		require.NoFileExists(t, srv+"/www/new")
		require.FileExists(t, srv+"/db/live/live.txt")
		require.FileExists(t, srv+"/scanner/scanner.txt")
		require.Equal(t, 1, result.Code)
		require.Contains(t, result.Stderr, "not restored: scanner:", "the copy knows only the length of that name")
	})
	run("F5-rules", ". sites/main", "*.tmp", "patients/ann", deletes("/sites/new"))
	run("F5-lost-pattern", ".", "ann.txt", "patients/ann", func(t *testing.T, source, srv string) {
		e2e.WriteFile(t, srv+"/www/new", nil)
		result := rollBack(source, srv)
		require.FileExists(t, srv+"/ann/ann.txt")
		require.Equal(t, 1, result.Code, "it cannot tell whether the new file was excluded")
		require.Contains(t, result.Stderr, "www/new")
	})
	run("F7-some-left", "www ann", "*.tmp", "ann", namesNoTop)
	run("F13-same-name", "www ann patients/ann", "*.tmp", "ann", deletes("/patients/ann/new"))
}

func TestF8_ADiskThatIsNotThereBecomesNoFolder(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	c.OK("backup", "--stdin-name", "disk.img", "--source", "vm", "--", "echo", "disk")
	for _, dest := range []string{"/dev/lockvault-test/pacs", "/dev"} { // a dry run, so that a failure leaves nothing there
		require.Contains(t, c.Fails(1, "restore", "latest", dest, "--source", "vm", "--overwrite", "--dry-run"), "no block device")
	}
	for _, dest := range []string{"nbd:unix:" + t.TempDir() + "/socket", "nbd+tcp:x"} {
		restore := c.Command("restore", "latest", dest, "--source", "vm", "--overwrite")
		restore.Dir = t.TempDir()
		require.ErrorContains(t, restore.Run(), "exit status 2")
		require.Empty(t, must(os.ReadDir(restore.Dir)))
	}
}

func TestF10_CatByNameMentionsANewerParkedDump(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	c.OK("backup", "--stdin-name", "rows", "--source", "db", "--", "echo", "monday")
	c.Dev("kill", "west")
	for _, name := range []string{"rows", "other"} {
		c.Fails(9, "backup", "--park", "--stdin-name", name, "--source", "db", "--", "echo", "tuesday")
	}
	result := c.Run("cat", "latest", "rows", "--source", "db", "--by-name")
	require.Equal(t, "monday\n", result.Stdout)
	require.Contains(t, result.Stderr, c.List("--parked")[0].ID)
}
