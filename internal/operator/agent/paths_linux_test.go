package agent

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestF346_NoJobComesUponTheSecretsUnderAnotherName(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for _, file := range []string{"/etc/hosts", "/etc/lockvault/tls/key", "/srv/$PATH[1]/key", "/srv/notes"} {
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(root+file), 0o700), os.WriteFile(root+file, nil, 0o600)))
	}
	require.NoError(t, errors.Join(os.Symlink("../srv/$PATH[1]", root+"/etc/linked"), os.Symlink("srv", root+"/to-srv")))
	filesOf := func(path, secret string) (names []string) {
		job := &api.Job{Paths: []string{root + path}}
		disk, err := source.OpenDisk(job.Paths, source.Filter{Exclude: secretPatterns(job, []string{root + secret})})
		require.NoError(t, err)
		defer disk.Close()
		require.NoError(t, source.Walk(t.Context(), disk, func(n *source.Node) error {
			if n.Kind == tree.File {
				names = append(names, n.Path)
			}
			return nil
		}))
		return names
	}
	require.Equal(t, []string{"notes"}, filesOf("/srv", "/etc/linked"))
	require.Equal(t, []string{"notes"}, filesOf("/to-srv", "/etc/linked"))

	t.Run("bind mounts", func(t *testing.T) {
		mountAt := func(point, shown, kind string, flags uintptr) {
			require.NoError(t, os.MkdirAll(root+point, 0o700))
			if unix.Mount(root+shown, root+point, kind, flags, "") != nil {
				t.Skip("this needs root")
			}
			t.Cleanup(func() { require.NoError(t, unix.Unmount(root+point, unix.MNT_DETACH)) })
		}
		mountAt("/etc/lockvault/unit", "", "tmpfs", 0)
		require.NoError(t, os.WriteFile(root+"/etc/lockvault/unit/key", nil, 0o600))
		mountAt("/etc/lockvault/commands", "/srv", "", unix.MS_BIND)
		require.Contains(t, filesOf("", "/etc/lockvault"), "srv/notes")
		mountAt("/jail/above", "/etc", "", unix.MS_BIND)
		mountAt("/jail/same", "/etc/lockvault", "", unix.MS_BIND)
		mountAt("/jail/part", "/etc/lockvault/tls", "", unix.MS_BIND)
		mountAt("/jail/unit", "/etc/lockvault/unit", "", unix.MS_BIND)
		require.Equal(t, []string{"above/hosts"}, filesOf("/jail", "/etc/lockvault"))
		require.Equal(t, []string{"hosts"}, filesOf("/jail/above", "/etc/lockvault"))
		require.Equal(t, []string{"hosts"}, filesOf("/etc", "/jail/same"))
	})
}
