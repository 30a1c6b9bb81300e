package install

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestAHostsPlaceForKeysReachesItsConfigsAndIsRemembered(t *testing.T) {
	edited := func(fields string) []byte {
		return []byte(strings.Replace(examplePlan(t), "rack: a,", "rack: a, "+fields+",", 1))
	}
	for fields, want := range map[string]string{"keys: relative": "line 4: keys is the absolute path", "accept-copy-on-write: maybe": "line 4: write true or false"} {
		_, err := parsePlan(edited(fields))
		require.ErrorContains(t, err, want)
	}
	plan, err := parsePlan(edited("keys: /var/keys/, accept-copy-on-write: true"))
	require.NoError(t, err)
	cluster, err := plan.NewCluster()
	require.NoError(t, err)
	admin, err := cluster.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	require.NoError(t, err)
	first, again := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "again")
	require.NoError(t, plan.Write(first, cluster, admin))
	cluster, err = config.LoadCluster(filepath.Join(first, SecretsFile))
	require.NoError(t, err)
	_, err = Rewrite(again, cluster, cluster.Map.Nodes)
	require.NoError(t, err)
	for _, dir := range []string{first, again} {
		for i, want := range []config.KeyPlace{{KeyDir: "/var/keys", AcceptCopyOnWrite: true}, {KeyDir: "/var/keys", AcceptCopyOnWrite: true}, {}} {
			node, err := config.LoadNode(filepath.Join(dir, plan.Nodes()[i].Config))
			require.NoError(t, err)
			require.Equal(t, want, node.KeyPlace)
		}
	}
}
