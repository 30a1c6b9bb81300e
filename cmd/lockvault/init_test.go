//go:build !client && unix

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
)

func TestAR12_InitNotesItsAdministratorInEveryNodesConfig(t *testing.T) {
	t.Chdir(t.TempDir())
	const disks = "[/d/0, /d/1, /d/2, /d/3, /d/4, /d/5, /d/6, /d/7]"
	plan := "sites:\n  east:\n    - {host: 127.0.0.1, disks: " + disks + "}\n" +
		"  west:\n    - {host: 127.0.0.2, disks: " + disks + "}\n"
	require.NoError(t, os.WriteFile("plan.yaml", []byte(plan), 0o600))
	code, _, stderr := runLine(t, "init", "plan.yaml", "--out", "first", "--tiebreaker", t.TempDir())
	require.Zero(t, code, stderr)
	admin, err := config.LoadClient(filepath.Join("first", install.AdminFile))
	require.NoError(t, err)
	id, err := admin.Identity()
	require.NoError(t, err)
	holder := keyring.HolderOf(id)

	// This one makes another administrator, who is not the first.
	secrets := filepath.Join("first", install.SecretsFile)
	code, _, stderr = runLine(t, "init", "plan.yaml", "--out", "again", "--secrets", secrets)
	require.Zero(t, code, stderr)
	paths, err := filepath.Glob(filepath.Join("*", install.HostsDir, "*", "*-[0-9].json"))
	require.NoError(t, err)
	require.Len(t, paths, 32)
	for _, path := range paths {
		node, err := config.LoadNode(path)
		require.NoError(t, err)
		require.Equal(t, holder[:], node.Founder, path)
	}
}
