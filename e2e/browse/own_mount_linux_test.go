package browse

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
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

func TestF127_ABackupLeavesOutAnOverlayAndALateBindOfAMountOfBackups(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, records, root, aside := e2e.StartCluster(t), t.TempDir(), t.TempDir(), t.TempDir()
	e2e.WriteFile(t, records+"/chart", []byte("a patient's"))
	shown := aside + "/records/" + c.Backup(records, "records").ID
	e2e.WriteFile(t, root+"/bound", nil)
	require.NoError(t, os.Mkdir(root+"/merged", 0o700))
	require.NoError(t, os.Mkdir(root+"/older", 0o700))
	if err := syscall.Mount("overlay", root+"/older", "overlay", 0, "lowerdir="+t.TempDir()+":"+aside); err != nil {
		t.Skip("this user may not mount an overlay:", err)
	}
	defer func() { require.NoError(t, syscall.Unmount(root+"/older", syscall.MNT_DETACH)) }()
	serve(t, c.User, aside, "mount", aside)
	require.NoError(t, syscall.Mount("overlay", root+"/merged", "overlay", 0, "lowerdir="+t.TempDir()+":"+shown))
	defer func() { require.NoError(t, syscall.Unmount(root+"/merged", syscall.MNT_DETACH)) }()

	disk, err := source.OpenDisk([]string{root}, source.Filter{})
	require.NoError(t, err)
	defer disk.Close()
	require.NoError(t, syscall.Mount(shown+"/chart", root+"/bound", "", syscall.MS_BIND, ""))
	defer func() { require.NoError(t, syscall.Unmount(root+"/bound", syscall.MNT_DETACH)) }()
	var skipped []string
	require.NoError(t, source.Walk(t.Context(), disk, func(n *source.Node) error {
		if strings.Contains(n.Skipped, "own backups") {
			skipped = append(skipped, n.Path)
		}
		require.NotEqual(t, tree.File, n.Kind, n.Path)
		return nil
	}))
	require.Equal(t, []string{"bound", "merged"}, skipped)

	c.Backup(root+"/merged", "named")
	require.Equal(t, "a patient's", c.OK("cat", "latest", "chart", "--source", "named"))
}
