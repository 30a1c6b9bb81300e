//go:build unix

package backups

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestABackupOfAnUnfinishedRestoreDoesNotTakeItsPlace(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	lost, home := t.TempDir(), t.TempDir()
	e2e.WriteFile(t, filepath.Join(lost, "video"), e2e.RandomBytes(71, 1<<20))
	e2e.WriteFile(t, filepath.Join(lost, ".profile"), []byte("as installed"))
	e2e.WriteFile(t, filepath.Join(home, ".profile"), []byte("as installed"))
	good := c.Backup(lost, "laptop")

	restoring := c.Command("restore", "latest", home, "--source", "laptop", "--overwrite", "--limit-rate", "1KiB")
	require.NoError(t, restoring.Start())
	e2e.Eventually(t, "the restore to begin", func() bool {
		found, _ := filepath.Glob(filepath.Join(home, ".lockvault-restore-*"))
		return len(found) > 0
	})
	require.NoError(t, restoring.Process.Kill())
	require.Error(t, restoring.Wait())
	for _, saved := range [][]string{{home}, {home, "--exclude", ".lock*"}, {filepath.Join(home, ".profile")}, {filepath.Join(home, ".profile"), lost}} {
		c.OK(append([]string{"backup", "--source", "laptop"}, saved...)...)
		require.Contains(t, c.Fails(1, "restore", "latest", home, "--source", "laptop", "--overwrite"), "name "+good.ID+" to resume", saved)
	}
	c.OK("restore", good.ID, home, "--overwrite")
	require.Equal(t, e2e.DescribeTree(t, lost), e2e.DescribeTree(t, home))
}
