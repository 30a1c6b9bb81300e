package install

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// sizing.md works out an installation of 425 hosts at each site. Without wide packs it would take these.
const sizedHosts = 500

func hostAddress(at, n int) string { return fmt.Sprintf("127.%d.%d.%d", 110+at, 100+n/100, 100+n%100) }

func TestTheSizedInstallationCanBePlanned(t *testing.T) {
	var text strings.Builder
	text.WriteString("sites:\n")
	for at, name := range []string{"east", "west"} {
		fmt.Fprintf(&text, "  %s:\n", name)
		for n := range sizedHosts {
			fmt.Fprintf(&text, "    - {host: %s, disks: [/d/0, /d/1, /d/2, /d/3, /d/4, /d/5, /d/6, /d/7, /d/8, /d/9, /d/10, /d/11]}\n", hostAddress(at, n))
		}
	}
	plan, err := parsePlan([]byte(text.String()))
	require.NoError(t, err)
	require.Equal(t, sizedHosts, plan.cells())
}

func planOf(hosts, disksEach int) *Plan {
	p := &Plan{sites: []sitePlan{{name: "east"}, {name: "west"}}}
	for at := range p.sites {
		for n := range hosts * disksEach {
			d := disk{host: hostAddress(at, n/disksEach), dir: fmt.Sprint("/d/", n), port: defaultPort + n}
			p.sites[at].disks = append(p.sites[at].disks, d)
		}
	}
	return p
}

func TestCellsHaveTwelveNodesWhereTheRacksAllowWidePacks(t *testing.T) {
	require.Equal(t, 2, planOf(6, 4).cells())
	require.Equal(t, 3, planOf(4, 6).cells())
	require.Equal(t, 2, planOf(20, 1).cells())
}

func TestConfigsAreMadeAgainForAClusterWithCellsOfEight(t *testing.T) {
	earlier, now := planOf(6, 4), planOf(6, 4)
	earlier.existingCells = 3
	cluster, err := earlier.NewCluster()
	require.NoError(t, err)
	admin, err := cluster.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
	require.NoError(t, err)
	require.NoError(t, now.Write(filepath.Join(t.TempDir(), "out"), cluster, admin))
	require.Equal(t, earlier.Nodes(), now.Nodes())
}

// Every change of the map logs the whole of it in one command.
func TestTheLargestMapCanBeLogged(t *testing.T) {
	const revocations, quotas, holds = 20_000, 1024, 256
	p := &Plan{sites: []sitePlan{{name: "east"}, {name: "west"}}}
	for at := range p.sites {
		for n := range maxSiteNodes {
			p.sites[at].disks = append(p.sites[at].disks, disk{host: hostAddress(at, n/12), dir: fmt.Sprint("/d/", n%12), port: defaultPort + n%12})
		}
	}
	m, _ := p.layOut()
	shape := m.SizeVT()
	m.Credentials, m.Policies = new(site.Credentials), new(policy.Set)
	for n := range revocations {
		m.Credentials.Revoked = append(m.Credentials.Revoked,
			&site.Revocation{Serial: site.NameKey(fmt.Sprint("laptop-", n)), Before: 1_800_000_000_000, Until: 1_850_000_000})
	}
	name := strings.Repeat("x", catalog.MaxNameBytes)
	rules := &policy.Rules{Sources: slices.Repeat([]string{name}, policy.MaxPatterns)}
	m.Policies.Policies = slices.Repeat([]*policy.Policy{{Name: name, Rules: rules, Pending: &policy.Pending{Rules: rules, By: name}}}, policy.MaxPolicies)
	m.Quotas = slices.Repeat([]*site.Quota{{Sources: name, Bytes: 1 << 60}}, quotas)
	m.SealedHolds = make([]byte, holds*(4*catalog.MaxNameBytes+catalog.MaxReasonBytes))
	require.Less(t, 2*m.SizeVT()-shape, rsm.Settings.MaxCommand()*9/10, "two histories that meet keep all that each has, but the nodes of only one")
}
