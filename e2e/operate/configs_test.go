//go:build unix

package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestAConfigMadeAgainDiffersOnlyInItsKey(t *testing.T) {
	t.Parallel()
	work, u := t.TempDir(), e2e.NewUser(t, "")
	plan, secrets := filepath.Join(work, "plan.yaml"), filepath.Join(work, "vault", install.SecretsFile)
	text := "metrics-port: 9400\nmax-skew: 1h\n" + e2e.LoopbackPlan(7400, "/srv")
	e2e.WriteFile(t, plan, []byte(text))
	made := func(out string, args ...string) *config.Node {
		var nodes []install.Node
		u.JSON(&nodes, append(args, "--out", filepath.Join(work, out))...)
		node, err := config.LoadNode(filepath.Join(work, out, nodes[len(nodes)-1].Config))
		require.NoError(t, err)
		node.Credential, node.Trust, node.Dir = nil, nil, "" // loading has checked that they fit the master secret
		return node
	}
	again := []string{"node", "config", "south-7", "--secrets", secrets}
	want := made("vault", "init", plan)
	require.Equal(t, "127.0.0.1:9415", want.MetricsAddress)
	require.Equal(t, want, made("same", again...))
	require.Equal(t, want, made("site", "node", "config", "south", "--secrets", secrets))

	want.MetricsAddress, want.Capacity = "127.0.0.1:9999", 1<<40
	require.Equal(t, want, made("changed", append(again, "--metrics-port", "9999", "--capacity", "1TiB")...))
	require.Equal(t, want, made("remembered", again...))
	require.Equal(t, want.Capacity, made("recovered", "init", plan, "--secrets", secrets).Capacity)
	require.Contains(t, u.Run(append(again, "--metrics-port", "7415", "--out", work+"/no")...).Stderr, "other than the node's own")

	e2e.WriteFile(t, plan, []byte(strings.Replace(text, "1h", "2h", 1)))
	require.Contains(t, u.Fails(2, "init", plan, "--secrets", secrets, "--out", work+"/no"), "max-skew")
	require.NoDirExists(t, work+"/no")

	first, err := config.LoadCluster(secrets) // as release 0.1.0 wrote them
	require.NoError(t, err)
	first.Installed = nil
	require.NoError(t, first.Save(secrets))
	require.Contains(t, u.Run(append(again, "--out", work+"/no")...).Stderr, "--disk")
	require.Contains(t, u.Run(append(again, "--disk", want.DataDir, "--out", work+"/warned")...).Stderr, "will serve no metrics")
	want.Capacity = 0
	require.Equal(t, want, made("told", append(again, "--disk", want.DataDir, "--metrics-port", "9999")...))

	edited := filepath.Join(work, "told", "hosts", "127.0.0.1", "south-7.json")
	raw, err := os.ReadFile(edited)
	require.NoError(t, err)
	e2e.WriteFile(t, edited, []byte(strings.Replace(string(raw), "metrics_address", "metrics-address", 1)))
	require.Contains(t, u.Fails(2, "node", "--config", edited), `"metrics-address"`)
}

func TestRootMayNotRunANodeInAnotherUsersFolder(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can")
	}
	work, u := t.TempDir(), e2e.NewUser(t, "")
	e2e.WriteFile(t, work+"/plan.yaml", []byte(e2e.LoopbackPlan(e2e.FreePorts(t, 16), work)))
	var nodes []install.Node
	u.JSON(&nodes, "init", work+"/plan.yaml", "--out", work+"/vault")
	require.NoError(t, os.MkdirAll(nodes[0].DataDir, 0o700))
	require.NoError(t, os.Chown(nodes[0].DataDir, 1, 1))
	require.Contains(t, u.Fails(2, "node", "--config", filepath.Join(work, "vault", nodes[0].Config)), "the folder's owner")
	left, err := os.ReadDir(nodes[0].DataDir)
	require.NoError(t, err)
	require.Empty(t, left)
}
