//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheIndexSurvivesTheLossOfBothCopiesAndEndsEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--chunk-size", "1KiB", "--upload-timeout", "5s")
	entriesReach := func(what string, want uint64) {
		t.Helper()
		eventually(t, what, func() bool {
			sites := c.status().Sites
			return sites[0].IndexEntries == want && sites[1].IndexEntries == want && sites[0].DuplicateChunks+sites[1].DuplicateChunks == 0
		})
	}
	folder := makeTree(t, 1, 40, 64<<10)
	first := c.backup(folder, "first")
	entries := c.waitHealthy().Sites[0].IndexEntries
	require.Greater(t, entries, uint64(500))
	deduplicates := func(source string, flags ...string) {
		t.Helper()
		require.Less(t, newUser(t, c.config).backup(folder, source, flags...).NewBytes, first.NewBytes/10, source)
	}

	c.dev("pause", "east-3")
	deduplicates("beside-a-paused-owner", "--site", "east")
	c.dev("resume", "east-3")

	c.dev("kill", "east")
	c.dev("kill", "west")
	for _, node := range c.nodes() {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDir, "index")))
	}
	c.dev("start", "east")
	c.dev("start", "west")
	c.waitHealthy()
	deduplicates("after-the-rebuild")
	entriesReach("the index is rebuilt", entries)

	c.dev("kill", "west-2")
	for _, backup := range c.list() {
		c.ok("erase", backup.ID, "--yes")
	}
	c.ok("gc", "--wait")
	c.dev("start", "west-2")
	c.waitHealthy()
	entriesReach("the index is empty", 0)
}
