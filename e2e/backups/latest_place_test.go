//go:build unix

package backups

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// folders makes each of some folders with a file that is named after it, and returns the folder that holds them.
func folders(t *testing.T, names ...string) string {
	root := t.TempDir()
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o755))
		e2e.WriteFile(t, filepath.Join(root, name, filepath.Base(name)+".txt"), []byte(name))
	}
	return root
}

// saveUnder backs up some paths under root, which have blanks between them, and returns the backup's ID.
func saveUnder(c *e2e.Cluster, source, root, paths string, flags ...string) string {
	var named []string
	for path := range strings.FieldsSeq(paths) {
		named = append(named, filepath.Join(root, path))
	}
	return c.Backup(named[0], source, append(named[1:], flags...)...).ID
}

func TestF1_LatestOverwritesNoPlaceThatMayBeAnotherJobs(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	refused := func(t *testing.T, dest, source string, flags ...string) {
		before := e2e.DescribeTree(t, dest)
		result := c.Run(append([]string{"restore", "latest", dest, "--source", source}, flags...)...)
		require.Equal(t, before, e2e.DescribeTree(t, dest))
		require.Equal(t, 1, result.Code)
		require.Contains(t, result.Stderr, "has also saved")
	}
	for source, jobs := range map[string][]string{
		"first-night": {"share", "www", "etc"},
		"on-the-side": {"share", "share", "www", "etc"},
		"two-paths":   {"share www", "etc"},
		"above":       {".", "etc"},
	} {
		t.Run(source, func(t *testing.T) {
			root := folders(t, "share", "www", "etc")
			for _, paths := range jobs {
				saveUnder(c, source, root, paths)
			}
			refused(t, root+"/share", source, "--delete")
			refused(t, folders(t, "rescued/share")+"/rescued/share", source, "--overwrite")
			c.OK("restore", "latest", root+"/etc", "--source", source, "--delete")
			c.OK("restore", "latest", t.TempDir(), "--source", source, "--delete")
		})
	}
	t.Run("the other job came later", func(t *testing.T) {
		root := folders(t, "share", "etc")
		saveUnder(c, "later", root, "etc")
		at := time.Now().Truncate(time.Second)
		time.Sleep(time.Until(at.Add(time.Second))) // --at takes in its whole second
		saveUnder(c, "later", root, "share")
		refused(t, root+"/share", "later", "--delete", "--at", at.Format(time.RFC3339))
	})
	t.Run("a path was added under the same top", func(t *testing.T) {
		root := folders(t, "share", "www", "etc")
		saveUnder(c, "grown", root, "share www")
		saveUnder(c, "grown", root, "share www etc")
		c.OK("restore", "latest", folders(t, "share"), "--source", "grown", "--overwrite")
	})
	t.Run("a restore into an empty folder is resumed", func(t *testing.T) {
		root := folders(t, "share", "etc")
		saveUnder(c, "resumed", root, "share")
		id, dest := saveUnder(c, "resumed", root, "etc"), folders(t, "etc")+"/etc"
		require.NoError(t, os.Mkdir(dest+"/.lockvault-restore-"+id+"-0", 0o700))
		c.OK("restore", "latest", dest, "--source", "resumed", "--overwrite")
	})
	t.Run("F2a a dump has the name of a folder", func(t *testing.T) {
		c.Backup(folders(t, "records"), "dump")
		c.OK("backup", "--stdin-name", "records", "--source", "dump", "--", "echo", "dump")
		refused(t, folders(t, "records"), "dump", "--overwrite")
		dest := folders(t, "other")
		for range 2 {
			c.OK("restore", "latest", dest, "--source", "dump", "--overwrite")
		}
	})
	for source, jobs := range map[string][]string{
		"F2a-one-file-in-turn":  {".", "app.db", ".", "app.db"},
		"F2a-one-file-once":     {".", "app.db"},
		"F2a-two-under-one-top": {"share www", "app.db etc", "share www", "app.db etc"},
	} {
		t.Run(source, func(t *testing.T) {
			root := folders(t, "share", "www", "etc")
			e2e.WriteFile(t, root+"/app.db", []byte("rows"))
			for _, paths := range jobs {
				saveUnder(c, source, root, paths)
			}
			refused(t, root, source, "--delete")
			refused(t, root, source, "--delete", "--path", ".")
			c.OK("restore", "latest", root, "--source", source, "--delete", "--path", "app.db")
			saveUnder(c, source, root, ".")
			c.OK("restore", "latest", root, "--source", source, "--delete")
		})
	}
	t.Run("F2a one file of another job's second path", func(t *testing.T) {
		root := folders(t, "etc", "srv")
		saveUnder(c, "second", root, "etc srv")
		saveUnder(c, "second", root, "srv/srv.txt")
		refused(t, root+"/srv", "second", "--delete")
	})
	t.Run("a dump over a disk", func(t *testing.T) {
		root := folders(t, "disk")
		c.OK("backup", "--image", root+"/disk/disk.txt", "--name", "disk.img", "--source", "vm")
		c.OK("backup", "--stdin-name", "rows.sql", "--source", "vm", "--", "echo", "rows")
		result := c.Run("restore", "latest", "nbd+unix:///?socket="+root+"/socket", "--source", "vm", "--overwrite")
		require.Contains(t, result.Stderr, `has also saved "disk.img"`)
	})
	t.Run("the other job is only parked", func(t *testing.T) {
		root := folders(t, "share", "etc")
		saveUnder(c, "parked", root, "etc")
		c.Dev("kill", "west")
		c.Fails(9, "backup", root+"/share", "--source", "parked", "--park")
		refused(t, root+"/share", "parked", "--delete")
	})
}

// recoverStep runs a plan of one step, and returns the folder that it restores to.
func recoverStep(t *testing.T, c *e2e.Cluster, source, saved string, flags ...string) (string, e2e.Result) {
	plan, out := filepath.Join(t.TempDir(), "plan.yaml"), t.TempDir()
	e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore:\n- {sources: %s, saved: '%s', to: %s}\n", source, saved, out))
	return out, c.Run(append([]string{"recover", plan}, flags...)...)
}

func TestF6_APatternThatMatchesSeveralThingsHidesNone(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	night := func(rows string) {
		for _, name := range []string{"db-records.sql", "notes.txt", "db-pacs.sql", "db-billing.sql"} {
			c.OK("backup", "--stdin-name", name, "--source", "db", "--", "echo", name, rows)
		}
	}
	night("monday")
	for _, flags := range [][]string{nil, {"--rehearse"}} {
		_, result := recoverStep(t, c, "db", "db-*.sql", flags...)
		require.Contains(t, result.Stderr, "db-records.sql")
		require.Contains(t, result.Stderr, "db-pacs.sql")
		require.NotContains(t, result.Stderr, "notes.txt")
	}

	monday := c.List()
	night("tuesday")
	_, result := recoverStep(t, c, "db", "db-*.sql")
	require.Equal(t, 2, result.Code, "they are saved in turn")
	for _, b := range monday {
		c.OK("erase", b.ID, "--yes")
	}
	_, result = recoverStep(t, c, "db", "db-*.sql")
	require.Equal(t, 2, result.Code, "the last night's backups remember the first's")
	require.Contains(t, result.Stderr, "db-records.sql")
	require.Contains(t, result.Stderr, "db-pacs.sql")
	_, result = recoverStep(t, c, "db", "db-p*.sql")
	require.Zero(t, result.Code, result.Stderr)
	require.NotContains(t, result.Stderr, "also saved")
}

func TestF6_AJobWhosePathsChangedIsRecovered(t *testing.T) {
	t.Parallel()
	c, root := e2e.StartCluster(t), folders(t, "a", "b")
	for _, paths := range []string{"a", "a b"} {
		first := saveUnder(c, "web", root, paths)
		saveUnder(c, "web", root, paths)
		c.OK("erase", first, "--yes")
	}
	out, result := recoverStep(t, c, "web", root+"/a") // both series have this path
	require.Zero(t, result.Code, result.Stderr)
	require.FileExists(t, out+"/b/b.txt")
	c.OK("restore", "latest", t.TempDir(), "--source", "web", "--overwrite")
}

func TestF6a_DumpsThatAreSavedInTurnAreKnownByTheirLastNight(t *testing.T) {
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
	require.Equal(t, 2, result.Code, "a step that matches two dumps saved in turn fails, even if only one night is left")
}

func TestF240_AfterAnErasedTrialOfNewPathsARecoveryAsksForTheJob(t *testing.T) {
	t.Parallel()
	c, root := e2e.StartCluster(t), folders(t, "a", "b")
	var ids []string
	for _, paths := range []string{"a", "a b", "a", "a b"} {
		ids = append(ids, saveUnder(c, "web", root, paths))
	}
	c.OK("erase", ids[1], "--yes")
	newest := saveUnder(c, "web", root, "a b")
	_, result := recoverStep(t, c, "web", root+"/a")
	require.Equal(t, 2, result.Code, "they may be two jobs, of which one is kept for a shorter time")
	require.Contains(t, result.Stderr, ids[2])
	require.Contains(t, result.Stderr, newest)

	out, result := recoverStep(t, c, "web", root+"/a", "--job", newest)
	require.Zero(t, result.Code, result.Stderr)
	require.FileExists(t, out+"/b/b.txt")
}

func TestF241_LatestRollsBackNoPathOfWhichAnotherJobHasMore(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for source, jobs := range map[string][]string{
		"in-turn":     {".", "app/db www", ".", "app/db www"},
		"first-night": {".", "app/db www"},
		"halves":      {"app/code etc", "app/db www", "app/code etc", "app/db www"},
	} {
		root := folders(t, "app/db", "app/code", "www", "etc")
		for _, paths := range jobs {
			saveUnder(c, source, root, paths)
		}
		rollBack := []string{"restore", "latest", root, "--source", source, "--delete", "--path"}
		require.NoError(t, os.RemoveAll(root+"/app"))
		for _, path := range []string{"app", "./app/", "/app", root + "/app"} {
			require.Contains(t, c.Fails(1, append(rollBack, path)...), "has also saved", source)
			require.NoDirExists(t, root+"/app")
		}
		for _, path := range []string{"app/db", "/app/db", root + "/www", "www/www.txt"} {
			c.OK(append(rollBack, path)...)
		}
		require.Equal(t, 4, c.Run(append(rollBack, "etc")...).Code)
	}
}
