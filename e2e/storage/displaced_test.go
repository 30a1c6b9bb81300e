//go:build unix

package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestKeysOutliveTheRemovalOfTheirFilesUnderRunningNodes(t *testing.T) {
	c := e2e.StartCluster(t)
	earlier, later := e2e.MakeTree(t, 61, 2, 100), e2e.MakeTree(t, 62, 2, 100)
	first := c.Backup(earlier, "earlier")
	slots := func(data string) string { return filepath.Join(data, "keys", "slots") }
	nodes := c.Nodes()
	for _, n := range nodes {
		require.NoError(t, os.Remove(slots(n.DataDir)))
	}
	e2e.Eventually(t, "the nodes put their slots back", func() bool {
		c.Run("status")
		for _, n := range nodes {
			if _, err := os.Stat(slots(n.DataDir)); err != nil {
				return false
			}
		}
		return true
	})
	c.WaitHealthy()
	second := c.Backup(later, "later")

	c.Dev("down")
	c.Dev("up")
	c.Restores(first.ID, earlier)
	c.Restores(second.ID, later)
}
