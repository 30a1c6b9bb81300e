package install

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func examplePlan(t testing.TB) string {
	raw, err := os.ReadFile("../../../packaging/cluster.yaml")
	require.NoError(t, err)
	return string(raw)
}

func TestMistakesAreNamedByLine(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"sites:", "site:", `line 2: unknown key "site"`},
		{"sites:", "chunk-size: 3KiB\nsites:", "line 2: \"3KiB\": the chunk size must be a power of two"},
		{"sites:", "catalog-cells: 0\nsites:", "line 2: catalog-cells is a number of cells"},
		{"sites:", "max-skew: 15\nsites:", `line 2: "15"`},
		{"sites:", "max-skew: 0s\nsites:", "line 2: \"0s\": it cannot be zero"},
		{"sites:", "port: 80\nsites:", "line 2: a port is a number"},
		{"sites:", "metrics-port: 7401\nsites:", "line 5: east-a.example.org runs out of ports"},
		{"  west:", "  east:", `line 8: "east" is already given on line 3`},
		{"  west:", "  ../west:", "line 8: a site's name"},
		{"  west:\n", "", "line 3: a cluster has exactly 2 sites, not 1"},
		{"host: east-b.example.org", "host: east-a.example.org", "line 5: /srv/lockvault/0 on east-a.example.org overlaps /srv/lockvault/0 on line 4"},
		{"host: east-b.example.org", "host: 'east-b:7400'", "line 5: \"east-b:7400\" is not a host name"},
		{"host: east-b.example.org", "host: 10.0.0.256", "line 5: \"10.0.0.256\" is not a host name"},
		{"host: east-b.example.org", "host: 0.0.0.0", "line 5: \"0.0.0.0\" is not a host name"},
		{"host: east-b.example.org, ", "", `line 5: "host" is missing`},
		{"rack: c, disks", "rack: c, disk", `line 6: unknown key "disk"`},
		{"/srv/lockvault/0, ", "/srv/lockvault/0 ", "line 4: a disk is the absolute path"},
		{"/srv/lockvault/1]", "srv/1]", "line 4: a disk is the absolute path"},
		{"/srv/lockvault/1]", "/srv/lockvault/0/1]", "line 4: /srv/lockvault/0/1 on east-a.example.org overlaps"},
		{", /srv/lockvault/1]", "]", "line 3: site east has 7 disks, and needs at least 8"},
		{"sites:", "max-lock: 6m\nsites:", "write min or mo"},
		{"  west:", "  East:", "line 8: the sites \"east\" and \"East\" differ only"},
		{"rack: b", "rack: A", `line 5: rack "A" looks like "a" on line 4`},
		{"rack: b", "rack: null", "line 5: a rack's name"},
		{"east-b.example.org", "east-a", `line 5: host "east-a" looks like "east-a.example.org" on line 4`},
		{"east-b.example.org", "localhost", "line 5: localhost is not an address at which"},
		{"east-b.example.org, rack: b, disks: [/srv/lockvault/0, /srv/lockvault/1]", "east-a.example.org, rack: b, disks: [/x, /y]", "line 5: host east-a.example.org is in another rack on line 4"},
		{"/srv/lockvault/1]", "/dev/sdb]", "line 4: /dev/sdb is a device"},
		{"/srv/lockvault/1]", "/srv/disk*]", "line 4: \"/srv/disk*\" is taken letter for letter"},
		{"  west:", "\twest:", "line 8: it starts with a tab"},
	} {
		_, err := parsePlan([]byte(strings.Replace(examplePlan(t), c.from, c.to, 1)))
		require.ErrorContains(t, err, c.want)
	}
}

func TestEveryCellSpansTheRacks(t *testing.T) {
	text := "sites:\n"
	for _, site := range []string{"north", "south"} {
		text += "  " + site + ":\n"
		for host := range 8 {
			text += fmt.Sprintf("    - {host: %s%d, rack: r%d, disks: [/a, /b, /c]}\n", site, host, host%4)
		}
	}
	plan, err := parsePlan([]byte(text))
	require.NoError(t, err)
	require.Empty(t, plan.Warnings())
	held := map[string]int{}
	for _, n := range plan.Nodes() {
		held[fmt.Sprint(n.Name[:5], n.Cell, n.Rack)]++
	}
	require.Len(t, held, 2*3*4)
	for share, nodes := range held {
		require.Equal(t, 2, nodes, share)
	}

	plan, err = parsePlan([]byte(strings.Replace(text, "north1, rack: r1", "north1, rack: r0", 1)))
	require.NoError(t, err)
	require.Equal(t, []string{"rack r0 holds more than 2 nodes of one cell at north: backups stop while it is down"}, plan.Warnings())
}

func TestWriteNeverReplacesSecretsAndKeepsToThePlan(t *testing.T) {
	plan, err := parsePlan([]byte(examplePlan(t)))
	require.NoError(t, err)
	cluster, err := plan.NewCluster()
	require.NoError(t, err)
	admin, err := cluster.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	require.NoError(t, err)
	dir := t.TempDir()
	require.NoError(t, plan.Write(dir, cluster, admin))
	for _, n := range plan.Nodes() {
		node, err := config.LoadNode(filepath.Join(dir, n.Config))
		require.NoError(t, err)
		require.Equal(t, []string{n.Name, n.DataDir}, []string{node.Self().Name, node.DataDir})
		require.False(t, node.Dev)
	}
	require.ErrorContains(t, plan.Write(dir, cluster, admin), "is not empty")

	other, err := parsePlan([]byte(strings.Replace(examplePlan(t), "west-d", "west-e", 1)))
	require.NoError(t, err)
	require.ErrorContains(t, other.Write(t.TempDir(), cluster, admin), "the plan has west-6 at west-e.example.org:7400")
}

func FuzzPlan(f *testing.F) {
	f.Add([]byte(examplePlan(f)))
	f.Add([]byte("sites: &a {east: [*a], west: *a}"))
	f.Add([]byte("---\n---\n"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if plan, err := parsePlan(raw); err == nil {
			m, _ := plan.layOut()
			require.NoError(t, m.Check())
			for _, n := range plan.Nodes() {
				require.True(t, filepath.IsLocal(n.Config))
			}
		}
	})
}

func TestNewHardwareServesMetricsAsTheClusterDoes(t *testing.T) {
	plan, err := parsePlan([]byte("metrics-port: 9400\n" + examplePlan(t)))
	require.NoError(t, err)
	cluster, err := plan.NewCluster()
	require.NoError(t, err)
	admin, err := cluster.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	require.NoError(t, err)
	require.NoError(t, plan.Write(t.TempDir(), cluster, admin))
	for ports, want := range map[string][2]int{"": {7402, 9402}, "metrics-port: 9500\n": {7402, 9502}, "port: 7500\nmetrics-port: 9400\n": {7502, 9402}} {
		added, err := (&parser{partial: true}).parse([]byte(ports + "sites: {east: [{host: east-a.example.org, disks: [/srv/new]}]}"))
		require.NoError(t, err)
		hardware := &Hardware{plan: added, disks: map[string]disk{}}
		nodes, err := hardware.Nodes(cluster.Map, cluster.Map.Nodes, cluster.Installed)
		require.NoError(t, err)
		got := hardware.disks[nodes[0].Address]
		require.Equal(t, want, [2]int{got.port, got.metricsPort})
	}
}

func TestPastedTextIsNamedByItsLine(t *testing.T) {
	_, err := parsePlan([]byte("```yaml\n" + examplePlan(t)))
	require.ErrorContains(t, err, "line 1: leave out the lines")
	_, err = parsePlan([]byte("# ours\nport:\u00a07400\n" + examplePlan(t)))
	require.ErrorContains(t, err, "line 2: the space after the colon")
}
