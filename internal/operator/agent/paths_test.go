//go:build unix

package agent

import (
	"errors"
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

func TestI11_NoJobSavesTheSecretsUnderAnotherName(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, errors.Join(
		os.Mkdir(root+"/volume", 0o700), os.WriteFile(root+"/volume/key", nil, 0o600), os.Link(root+"/volume/key", root+"/second-name"),
		os.Symlink("volume", root+"/linked"), os.Mkdir(root+"/plain", 0o700), os.Symlink("../volume/key", root+"/plain/key"),
	))
	for _, secret := range []string{"/linked", "/plain"} {
		for _, path := range []string{secret + "/key", "/volume/key", "/second-name"} {
			require.ErrorIs(t, checkNoSecrets(&api.Job{Paths: []string{root + path}}, []string{root + secret}), vault.Denied, path)
		}
	}
}
