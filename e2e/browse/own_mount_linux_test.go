package browse

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestJ4_ABackupLeavesOutAMountOfBackupsUnlessItIsNamed(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, records, root := e2e.StartCluster(t), t.TempDir(), t.TempDir()
	e2e.WriteFile(t, records+"/chart", []byte("a patient's"))
	id := c.Backup(records, "records").ID
	e2e.WriteFile(t, root+"/settings", []byte("the server's"))
	require.NoError(t, os.Mkdir(root+"/mnt", 0o700))
	serve(t, c.User, root+"/mnt", "mount", root+"/mnt")

	require.Contains(t, c.Shell("lockvault backup "+root+" --source web 2>&1"), "a mount of Lockvault's own backups")
	listing := c.OK("find", "*", "--source", "web")
	require.Contains(t, listing, "settings")
	require.NotContains(t, listing, "chart")

	c.OK("backup", root, root+"/mnt/records/"+id, "--source", "copy")
	require.Equal(t, "a patient's", c.OK("cat", "latest", "mnt/records/"+id+"/chart", "--source", "copy"))
}
