package browse

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestF244_AMountShowsABackupAgainOnceItIsReinstated(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, source, images := e2e.StartCluster(t), t.TempDir(), t.TempDir()
	e2e.WriteFile(t, source+"/notes/patient", []byte("notes"))
	id := c.Backup(source, "ward").ID
	whileDown := func(script string) {
		nodes := filepath.Dir(c.Handle().NodeDir("east-0"))
		c.Dev("kill", "all")
		c.Shell("cd " + nodes + "; images=" + images + "; " + script)
		c.Dev("start", "all")
	}
	whileDown(`cp -a . $images/before`)
	c.WaitHealthy()
	c.OK("lock", id, "--for", "1y")
	whileDown(`mv west-* $images; rm -r east-*; mv $images/before/* .`)
	c.WaitHealthy()

	file := filepath.Join(mount(t, c.User).path, "ward", id, "notes/patient")
	require.FileExists(t, file)
	c.OK("erase", id, "--yes")
	require.NoFileExists(t, file)
	whileDown(`rm -r west-*; mv $images/west-* .`)
	e2e.Eventually(t, "the backup to be held back", func() bool { return c.Run("reinstate", id, "--reason", "images").Code == 0 })
	c.WaitHealthy()
	content, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, "notes", string(content))
}
