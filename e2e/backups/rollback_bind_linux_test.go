package backups

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestF2a_AFolderUnderTheTopIsNotWipedThroughABindMount(t *testing.T) {
	t.Parallel()
	srv, export := folders(t, "records", "www"), t.TempDir()
	if err := syscall.Mount(srv+"/records", export, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this user may not mount a file system:", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(export, syscall.MNT_DETACH)) })
	c := e2e.StartCluster(t)
	c.Backup(srv, "web")
	require.Contains(t, c.Fails(1, "restore", "latest", export, "--source", "web", "--delete"), "does not fit")
	require.FileExists(t, export+"/records.txt")
}
