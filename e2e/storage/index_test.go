//go:build unix

package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestTheIndexSurvivesTheLossOfBothCopiesAndEndsEmpty(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB", "--upload-timeout", "5s")
	entriesReach := func(what string, want uint64) {
		t.Helper()
		e2e.Eventually(t, what, func() bool {
			sites := c.Status().Sites
			return sites[0].IndexEntries == want && sites[1].IndexEntries == want && sites[0].DuplicateChunks+sites[1].DuplicateChunks == 0
		})
	}
	folder := e2e.MakeTree(t, 1, 40, 64<<10)
	first := c.Backup(folder, "first")
	entries := c.WaitHealthy().Sites[0].IndexEntries
	require.Greater(t, entries, uint64(500))
	deduplicates := func(source string, flags ...string) {
		t.Helper()
		require.Less(t, e2e.NewUser(t, c.Config).Backup(folder, source, flags...).NewBytes, first.NewBytes/10, source)
	}

	c.Dev("pause", "east-3")
	deduplicates("beside-a-paused-owner", "--site", "east")
	c.Dev("resume", "east-3")

	c.Dev("kill", "east")
	c.Dev("kill", "west")
	for _, node := range c.Nodes() {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDir, "index")))
	}
	c.Dev("start", "east")
	c.Dev("start", "west")
	c.WaitHealthy()
	deduplicates("after-the-rebuild")
	entriesReach("the index is rebuilt", entries)

	c.Dev("kill", "west-2")
	for _, backup := range c.List() {
		c.OK("erase", backup.ID, "--yes")
	}
	c.OK("gc", "--wait")
	c.Dev("start", "west-2")
	c.WaitHealthy()
	entriesReach("the index is empty", 0)
}
