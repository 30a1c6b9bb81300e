//go:build unix

package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestN69_NoJobSavesTheSecrets(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	secrets := []string{root + "/etc/lockvault"}
	require.NoError(t, os.MkdirAll(secrets[0], 0o700))
	require.NoError(t, os.WriteFile(secrets[0]+"/key", nil, 0o600))
	require.NoError(t, os.WriteFile(root+"/etc/lockvault.txt", nil, 0o600))
	require.NoError(t, os.Symlink("etc", root+"/link"))
	for _, path := range []string{"/etc/lockvault", "/etc/../etc/lockvault/key", "/link/lockvault/key", "/link"} {
		require.ErrorIs(t, checkNoSecrets(&api.Job{Paths: []string{root, root + path}}, secrets), vault.Denied, path)
		require.ErrorIs(t, checkNoSecrets(&api.Job{Image: root + path}, secrets), vault.Denied, path)
	}
	require.NoError(t, checkNoSecrets(&api.Job{Paths: []string{root + "/etc/", root + "/link/lockvault.txt"}}, secrets))
}

func TestN66_TheTimerGoesOnUntilJobsSaveAllItsPaths(t *testing.T) {
	a, stop := agentIn(t, t.TempDir())
	defer stop()
	a.CoveredFile, a.TimerPaths = filepath.Join(t.TempDir(), "covered"), []string{"/etc", "/home"}
	saving := func(job *api.Job) string {
		job.Name, job.Sources, job.Window = "j", []string{"*"}, "22:00-06:00"
		a.obey(&api.Orders{Jobs: []*api.Job{job}})
		return a.CoveredFile
	}
	require.NoFileExists(t, saving(&api.Job{Paths: []string{"/srv"}}))
	require.FileExists(t, saving(&api.Job{Paths: []string{"/etc", "/home/"}, OneFileSystem: true}))
	require.NoFileExists(t, saving(&api.Job{Paths: []string{"/etc", "/home/ana"}}))
	require.FileExists(t, saving(&api.Job{Paths: []string{"/"}}))
	require.NoFileExists(t, saving(&api.Job{Paths: []string{"/"}, OneFileSystem: true}), "/home may be a mount")
}
