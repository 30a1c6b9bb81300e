//go:build unix

package e2e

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
)

// segments returns the shard files of the nodes whose names start with any of the prefixes.
func segments(c *cluster, prefixes ...string) (paths []string) {
	for _, n := range c.nodes() {
		for _, prefix := range prefixes {
			if !strings.HasPrefix(n.Name, prefix) {
				continue
			}
			require.NoError(c.t, filepath.WalkDir(n.DataDir, func(path string, _ fs.DirEntry, _ error) error {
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
func standsAlone(c *cluster, id, folder string) {
	for _, target := range []string{"west", "east-6", "east-7"} {
		c.dev("kill", target)
	}
	c.restores(id, folder, "--site", "east")
	c.dev("kill", "all") // which also empties the caches
	c.dev("start", "all")
	c.waitHealthy()
}

func TestPromise1_DamagedShardsAreNeverServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	folder := makeTree(t, 41, 40, 300<<10)
	id := c.backup(folder, "server").ID
	c.waitHealthy()

	t.Run("rot on two nodes", func(t *testing.T) {
		c := c.in(t)
		spoil(t, segments(c, "east-0", "east-1"), 100, 50<<10)
		c.restores(id, folder, "--site", "east")
		c.ok("check", "--read-data")
		c.waitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("four nodes' files cut short while they run", func(t *testing.T) {
		c := c.in(t)
		for _, path := range segments(c, "east-0", "east-1", "east-2", "east-3") {
			require.NoError(t, os.Truncate(path, 1000))
		}
		c.waitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("a whole site's shards gone while it is down", func(t *testing.T) {
		c := c.in(t)
		c.dev("kill", "east")
		for _, path := range segments(c, "east") {
			require.NoError(t, os.Remove(path))
		}
		c.dev("start", "east")
		c.waitHealthy()
		standsAlone(c, id, folder)
	})
	t.Run("R16_two emptied disks", func(t *testing.T) {
		c := c.in(t)
		for _, n := range c.nodes() {
			if n.Name == "east-2" || n.Name == "east-5" {
				c.dev("kill", n.Name)
				require.NoError(t, os.RemoveAll(n.DataDir))
				c.dev("start", n.Name)
				c.waitHealthy()
			}
		}
		standsAlone(c, id, folder)
	})
	t.Run("two dead nodes are repaired around", func(t *testing.T) {
		c := c.in(t)
		c.dev("kill", "east-6")
		c.dev("kill", "east-7")
		require.Eventually(t, func() bool {
			east := c.status().Sites[0]
			return east.Chunks > 0 && east.DegradedPacks == 0
		}, patience, 500*time.Millisecond)
		for _, target := range []string{"west", "east-4", "east-5"} {
			c.dev("kill", target)
		}
		// The two that return restore the log's quorum, but their shards are no longer named.
		c.dev("start", "east-6")
		c.dev("start", "east-7")
		c.restores(id, folder, "--site", "east")
		c.dev("start", "all")
		c.waitHealthy()
	})
	t.Run("nothing is left after erasure", func(t *testing.T) {
		c := c.in(t)
		c.ok("erase", id, "--yes")
		c.ok("gc", "--wait")
		require.Empty(t, segments(c, ""))
	})
}

func TestDataLostAtBothSitesIsNamedAndSentAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	folder := makeTree(t, 42, 3, 50<<10)
	whole := c.backup(folder, "server").ID
	older := map[string]int{}
	for _, path := range segments(c, "") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		older[path] = int(info.Size())
	}
	doomed := randomBytes(43, 300<<10)
	writeFile(t, filepath.Join(folder, "doomed"), doomed)
	hit := c.backup(folder, "server").ID
	// The middle of what the second backup added to each disk is the new file's data.
	for _, path := range segments(c, "") {
		raw, err := os.ReadFile(path)
		require.NoError(t, err)
		if added := len(raw) - older[path]; added > 50<<10 {
			spoil(t, []string{path}, older[path]+added/2, len(raw))
		}
	}

	report := c.run("check", "--read-data")
	require.Equal(t, 1, report.code)
	require.Contains(t, report.stdout+report.stderr, hit)
	require.Contains(t, report.stdout+report.stderr, "doomed")
	require.NotContains(t, report.stdout+report.stderr, whole)

	out := filepath.Join(t.TempDir(), "out")
	require.NotZero(t, c.run("restore", hit, out).code)
	rest, err := os.ReadFile(filepath.Join(out, "dir1", "file1"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(randomBytes(42<<32|1, 50<<10), rest), "the other files restore")

	again := c.backup(folder, "server")
	require.Positive(t, again.NewBytes)
	for _, site := range []string{"east", "west"} {
		c.restores(again.ID, folder, "--site", site)
	}
	c.ok("erase", hit, "--yes")
	c.ok("gc", "--wait")
	c.ok("check", "--read-data")
	c.waitHealthy()
}

func TestAFullClusterRefusesBackupsAndWinsSpaceBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--capacity", "4MiB")
	kept := makeTree(t, 50, 4, 200<<10)
	keptID := c.backup(kept, "kept").ID
	var ids []string
	for i := range uint64(100) {
		folder := makeTree(t, 51+i, 4, 1<<20>>min(i/4, 2))
		result := c.run("backup", folder, "--source", fmt.Sprint("filler", i))
		if result.code != 0 {
			require.Equal(t, 5, result.code, result.stderr)
			require.Contains(t, result.stderr, "full")
			break
		}
	}
	for _, b := range c.list() {
		if b.ID != keptID {
			ids = append(ids, b.ID)
		}
	}
	require.NotEmpty(t, ids)
	require.Less(t, len(ids), 100)
	c.restores(keptID, kept)
	for _, id := range ids {
		c.ok("erase", id, "--yes")
	}
	c.ok("gc", "--wait")
	folder := makeTree(t, 200, 4, 2<<20)
	c.restores(c.backup(folder, "after").ID, folder)
	c.restores(keptID, kept)
}
