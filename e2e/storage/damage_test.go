//go:build unix

package storage

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// segments returns the shard files of the nodes whose names start with any of the prefixes.
func segments(c *e2e.Cluster, prefixes ...string) (paths []string) {
	for _, n := range c.Nodes() {
		for _, prefix := range prefixes {
			if !strings.HasPrefix(n.Name, prefix) {
				continue
			}
			require.NoError(c.T, filepath.WalkDir(n.DataDir, func(path string, _ fs.DirEntry, _ error) error {
				if filepath.Ext(path) == ".seg" {
					paths = append(paths, path)
				}
				return nil
			}))
		}
	}
	return paths
}

// spoil flips a bit in every step bytes of the files, from an offset on.
func spoil(t testing.TB, paths []string, from, step int) {
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		one := make([]byte, 1)
		for at := int64(from); ; at += int64(step) {
			if n, _ := file.ReadAt(one, at); n == 0 {
				break
			}
			one[0] ^= 4
			_, err = file.WriteAt(one, at)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}

// standsAlone shows that east has every shard: with two more nodes dead and no twin, all restores.
func standsAlone(c *e2e.Cluster, id, folder string) {
	for _, target := range []string{"west", "east-6", "east-7"} {
		c.Dev("kill", target)
	}
	c.Restores(id, folder, "--site", "east")
	c.Dev("kill", "all") // which also empties the caches
	c.Dev("start", "all")
	c.WaitHealthy()
}

func TestPromise1_DamagedShardsAreNeverServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	folder := e2e.MakeTree(t, 41, 40, 300<<10)
	id := c.Backup(folder, "server").ID
	c.WaitHealthy()

	t.Run("rot on two nodes", func(t *testing.T) {
		c := c.In(t)
		spoil(t, segments(c, "east-0", "east-1"), 100, 50<<10)
		c.Restores(id, folder, "--site", "east")
		c.OK("check", "--read-data")
		c.WaitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("four nodes' files cut short while they run", func(t *testing.T) {
		c := c.In(t)
		for _, path := range segments(c, "east-0", "east-1", "east-2", "east-3") {
			require.NoError(t, os.Truncate(path, 1000))
		}
		c.WaitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("a whole site's shards gone while it is down", func(t *testing.T) {
		c := c.In(t)
		c.Dev("kill", "east")
		for _, path := range segments(c, "east") {
			require.NoError(t, os.Remove(path))
		}
		c.Dev("start", "east")
		c.WaitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("R16_two emptied disks", func(t *testing.T) {
		c := c.In(t)
		for _, n := range c.Nodes() {
			if n.Name == "east-2" || n.Name == "east-5" {
				c.Dev("kill", n.Name)
				require.NoError(t, os.RemoveAll(n.DataDir))
				c.Dev("start", n.Name)
				c.WaitHealthy()
			}
		}
		standsAlone(c, id, folder)
	})
	t.Run("two dead nodes are repaired around", func(t *testing.T) {
		c := c.In(t)
		c.Dev("kill", "east-6")
		c.Dev("kill", "east-7")
		require.Eventually(t, func() bool {
			east := c.Status().Sites[0]
			return east.Chunks > 0 && east.DegradedPacks == 0
		}, e2e.Patience, 500*time.Millisecond)
		require.Contains(t, c.OK("check", "--read-data"), "Left out 2 nodes that did not answer: east-6, east-7.")
		require.Contains(t, c.OK("gc", "--wait"), "Left out 2 nodes that did not answer: east-6, east-7.")
		for _, target := range []string{"west", "east-4", "east-5"} {
			c.Dev("kill", target)
		}
		// The two that return restore the log's quorum, but their shards are no longer named.
		c.Dev("start", "east-6")
		c.Dev("start", "east-7")
		c.Restores(id, folder, "--site", "east")
		c.Dev("start", "all")
		c.WaitHealthy()
	})
	t.Run("nothing is left after erasure", func(t *testing.T) {
		c := c.In(t)
		c.OK("erase", id, "--yes")
		c.OK("gc", "--wait")
		require.Empty(t, segments(c, ""))
	})
}

func TestDataLostAtBothSitesIsNamedAndSentAgain(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	folder := e2e.MakeTree(t, 42, 3, 50<<10)
	whole := c.Backup(folder, "server").ID
	older := map[string]int{}
	for _, path := range segments(c, "") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		older[path] = int(info.Size())
	}
	doomed := e2e.RandomBytes(43, 300<<10)
	e2e.WriteFile(t, filepath.Join(folder, "doomed"), doomed)
	hit := c.Backup(folder, "server").ID
	// The middle of what the second backup added to each disk is the new file's data.
	for _, path := range segments(c, "") {
		raw, err := os.ReadFile(path)
		require.NoError(t, err)
		if added := len(raw) - older[path]; added > 50<<10 {
			spoil(t, []string{path}, older[path]+added/2, len(raw))
		}
	}

	report := c.Run("check", "--read-data")
	require.Equal(t, 1, report.Code)
	require.Contains(t, report.Stdout+report.Stderr, hit)
	require.Contains(t, report.Stdout+report.Stderr, "doomed")
	require.NotContains(t, report.Stdout+report.Stderr, whole)

	out := filepath.Join(t.TempDir(), "out")
	require.NotZero(t, c.Run("restore", hit, out).Code)
	rest, err := os.ReadFile(filepath.Join(out, "dir1", "file1"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(e2e.RandomBytes(42<<32|1, 50<<10), rest), "the other files restore")

	again := c.Backup(folder, "server")
	require.Positive(t, again.NewBytes)
	for _, site := range []string{"east", "west"} {
		c.Restores(again.ID, folder, "--site", site)
	}
	c.OK("case", "open", "DSR-1", "--path", "doomed")
	require.Regexp(t, hit[:12]+".* unreadable", c.OK("case", "show", "DSR-1"), "it cannot be redacted")
	require.Contains(t, c.Fails(7, "case", "redact", "DSR-1", "--yes"), "redacted 1 backup, and left 1")
	c.OK("erase", hit, "--yes")
	c.OK("gc", "--wait")
	c.OK("check", "--read-data")
	c.WaitHealthy()
}

func TestAFullClusterRefusesBackupsAndWinsSpaceBack(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--capacity", "4MiB")
	kept := e2e.MakeTree(t, 50, 4, 200<<10)
	keptID := c.Backup(kept, "kept").ID
	var ids []string
	for i := range uint64(100) {
		folder := e2e.MakeTree(t, 51+i, 4, 1<<20>>min(i/4, 2))
		result := c.Run("backup", folder, "--source", fmt.Sprint("filler", i))
		if result.Code != 0 {
			require.Equal(t, 5, result.Code, result.Stderr)
			require.Contains(t, result.Stderr, "full")
			break
		}
	}
	for _, b := range c.List() {
		if b.ID != keptID {
			ids = append(ids, b.ID)
		}
	}
	require.NotEmpty(t, ids)
	require.Less(t, len(ids), 100)
	c.Restores(keptID, kept)
	for _, id := range ids {
		c.OK("erase", id, "--yes")
	}
	c.OK("gc", "--wait")
	folder := e2e.MakeTree(t, 200, 4, 2<<20)
	c.Restores(c.Backup(folder, "after").ID, folder)
	c.Restores(keptID, kept)
}
