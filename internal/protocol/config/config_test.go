package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func newConfigs(t testing.TB) (*Cluster, *Node, *Client) {
	cluster, err := NewCluster(&site.Map{
		Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings(),
		Nodes: []*site.Node{{Id: 1, Name: "east-0", Address: "east:1"}, {Id: 2, Name: "west-0", Site: 1, Address: "west:1"}},
	})
	require.NoError(t, err)
	node, err := cluster.Node(2, "data")
	require.NoError(t, err)
	client, err := cluster.Client(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
	require.NoError(t, err)
	return cluster, node, client
}

func saved(t testing.TB, config interface{ Save(string) error }) (path string, content []byte) {
	path = filepath.Join(t.TempDir(), "config.json")
	require.NoError(t, config.Save(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return path, content
}

func TestConfigsSurviveAPrivateFile(t *testing.T) {
	cluster, node, client := newConfigs(t)
	path, _ := saved(t, node)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	loaded, err := LoadNode(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(path), "data"), loaded.DataDir)
	require.Equal(t, node.Lasting(), loaded.Lasting())
	require.NotEqual(t, loaded.Lasting().Wrapping, loaded.Lasting().Index)

	path, _ = saved(t, cluster)
	kept, err := LoadCluster(path)
	require.NoError(t, err)
	require.Equal(t, node.MasterSecret, kept.MasterSecret)

	_, content := saved(t, client)
	for _, secret := range []Secret{cluster.MasterSecret, cluster.RootKey} {
		require.NotContains(t, string(content), fmt.Sprintf("%x", secret[:]))
	}
}

func TestARenewalNeverReplacesAnotherCredential(t *testing.T) {
	cluster, _, _ := newConfigs(t)
	foreign, _, _ := newConfigs(t)
	issue := func(by *Cluster, serial string) *Client {
		client, err := by.Client(vault.Identity{Name: "laptop", Serial: serial, Roles: vault.RoleAuditor})
		require.NoError(t, err)
		return client
	}
	path, _ := saved(t, issue(cluster, "a"))
	require.NoError(t, issue(cluster, "a").Renew(path))
	for _, present := range []*Client{issue(cluster, "b"), issue(foreign, "a")} {
		path, content := saved(t, present)
		require.ErrorIs(t, issue(cluster, "a").Renew(path), ErrReplaced)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, kept)
		files, err := os.ReadDir(filepath.Dir(path))
		require.NoError(t, err)
		require.Len(t, files, 1, "the new key is not left beside it")
	}
}

func TestABadConfigGivesOneClearLine(t *testing.T) {
	_, node, client := newConfigs(t)
	_, _, foreign := newConfigs(t)
	path, good := saved(t, client)
	_, nodes := saved(t, node)
	secret := fmt.Sprintf("%x", client.DedupSecret[:])
	edit := func(from, to string) []byte { return bytes.Replace(good, []byte(from), []byte(to), 1) }
	mixed := *client
	mixed.Credential = foreign.Credential
	require.ErrorContains(t, mixed.Save(path), "did not sign")
	for want, content := range map[string][]byte{
		"is damaged, or is not":   good[:len(good)/2],
		"not a Lockvault config":  []byte(`{"repository": "/srv"}`),
		`it is a "node" config`:   nodes,
		"it has format 2":         edit(`"version": 1`, `"version": 2`),
		"fails its checksum":      edit(secret, secret[2:]+secret[:2]),
		"power of two":            edit(`"chunk_size": `, `"chunk_size": 1`),
		"lacks an ID, a site":     edit(`"site": 1`, `"site": 2`),
		"needs authorities":       edit(`"credential"`, `"other"`),
		"larger than":             make([]byte, maxFileBytes+1),
		"want a CERTIFICATE and ": edit("BEGIN PRIVATE", "BEGIN"),
	} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err := LoadClient(path)
		require.ErrorIs(t, err, vault.Invalid)
		require.ErrorContains(t, err, want)
		require.NotContains(t, err.Error(), "\n")
	}
}

func TestCellsHaveEightToSixteenNodes(t *testing.T) {
	for nodes, cells := range map[int]int{8: 1, 15: 1, 17: 2, 32: 4, 500: 50} {
		require.Equal(t, cells, CellsFor(nodes))
	}
	for nodes := MinCellNodes; nodes <= 1024; nodes++ {
		require.GreaterOrEqual(t, nodes, CellsFor(nodes)*MinCellNodes)
		require.LessOrEqual(t, nodes, CellsFor(nodes)*MaxCellNodes)
	}
}

func FuzzConfig(f *testing.F) {
	_, node, client := newConfigs(f)
	_, nodes := saved(f, node)
	_, clients := saved(f, client)
	f.Add(nodes)
	f.Add(clients)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if node := new(Node); parse(raw, nodeKind, node) == nil {
			require.NotEmpty(t, node.ListenAddress())
		}
		if client := new(Client); parse(raw, clientKind, client) == nil {
			require.NotNil(t, client.ClientTLS())
		}
	})
}

func FuzzToken(f *testing.F) {
	_, _, client := newConfigs(f)
	token, err := client.Token(client.Credential)
	require.NoError(f, err)
	parsed, err := ParseToken(token + "\r\n")
	require.NoError(f, err)
	require.Equal(f, client.Credential, parsed.Credential)
	require.Zero(f, parsed.DedupSecret)
	f.Add(token)
	f.Add(token[:len(token)/2])
	f.Add(strings.ToLower(token))
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := ParseToken(text); err != nil {
			require.ErrorIs(t, err, vault.Invalid)
		} else {
			require.NoError(t, parsed.Map.Check())
		}
	})
}

func TestR32_SecretsWithSeveralGenerationsAreRefusedByEarlierReleases(t *testing.T) {
	cluster, _, _ := newConfigs(t)
	path := filepath.Join(t.TempDir(), "secrets.json")
	require.NoError(t, cluster.DrawNext())
	for _, step := range []func(){func() {}, cluster.DropOld} {
		step()
		require.NoError(t, cluster.Save(path))
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(text), `"version": 2`)
		loaded, err := LoadCluster(path)
		require.NoError(t, err)
		require.Equal(t, cluster.roots(), loaded.roots())

		client, err := loaded.Client(vault.Identity{Name: "pc", Roles: vault.RoleSource})
		require.NoError(t, err)
		require.True(t, SecretFiles{Of: client}.Is(strings.NewReader(string(text))), "backups must still leave it out")
	}
}
