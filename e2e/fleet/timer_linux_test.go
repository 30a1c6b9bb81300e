package fleet

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

func TestN66_AJobThatKeepsToOneFileSystemDoesNotCoverAMountUnderIt(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	e2e.WriteFile(t, root+"/etc/settings", []byte("1"))
	for _, point := range []string{root + "/home", root + "/home/ana"} {
		require.NoError(t, os.Mkdir(point, 0o755))
		if unix.Mount("tmpfs", point, "tmpfs", 0, "") != nil {
			t.Skip("this needs root")
		}
		t.Cleanup(func() { require.NoError(t, unix.Unmount(point, unix.MNT_DETACH)) })
		e2e.WriteFile(t, point+"/notes", []byte("2"))
	}
	c, dir := e2e.StartCluster(t), t.TempDir()
	startAgent(c, "pc", dir, "--timer-paths", root+"/etc "+root+"/home")
	var last client.JobState
	for _, step := range []struct {
		job    string
		covers bool
	}{
		{"paths: [%[1]s]\none-file-system: true", false},
		{"paths: [%[1]s, %[1]s/home]\none-file-system: true", false},
		{"paths: [%[1]s]", true},
	} {
		setJob(c, "all", "sources: pc\n"+step.job+"\n", root)
		c.OK("job", "run", "pc")
		last = awaitRun(c.User, "pc", last)
		require.Empty(t, last.Cause, last.Error)
		_, err := os.Stat(dir + "/covered")
		require.Equal(t, step.covers, err == nil, step.job)
	}
}
