package nodetest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// ApartKeyDir is the key folder of a machine that keeps its keys outside its data.
const ApartKeyDir = "/keys"

// foundCluster draws a cluster's secrets, and gives it a tiebreaker if its level has those.
func foundCluster(t *testing.T, m *site.Map) *config.Cluster {
	secrets, err := config.NewCluster(m)
	require.NoError(t, err)
	if m.Level() >= vault.LineLevel {
		require.NoError(t, tiebreaker.Found(t.TempDir(), m))
	}
	return secrets
}

// CellsOfTwelve edits a map of one cell, for WithSteeredMap.
func CellsOfTwelve(m *site.Map) {
	m.Nodes = nil
	for at, name := range SiteNames {
		for i := range 12 {
			host := fmt.Sprintf("%s-%d", name, i)
			m.Nodes = append(m.Nodes, &site.Node{Id: uint32(len(m.Nodes) + 1), Name: host, Site: uint32(at), Address: host + ":1"})
		}
	}
}

// WithNodes adds that many new nodes of a cell to a change.
func (s *Steered) WithNodes(change *client.Reshaping, at vault.Site, cell uint32, count int) *client.Reshaping {
	for range count {
		id := uint32(s.Secrets.Map.NextNode()) + uint32(len(change.Add))
		name := fmt.Sprint("new-", id)
		change.Add = append(change.Add, &site.Node{Id: id, Name: name, Site: uint32(at), Cell: cell, Address: name + ":1"})
	}
	return change
}

// Reshape makes a change, and returns machines for its new nodes, which do not run yet.
func (s *Steered) Reshape(change *client.Reshaping) (added []*Machine) {
	return s.ReshapeBy(s.Client(""), change)
}

// ReshapeBy is Reshape through a given client.
func (s *Steered) ReshapeBy(admin *client.Client, change *client.Reshaping) (added []*Machine) {
	var err error
	s.Secrets.Map, err = admin.Reshape(s.T.Context(), change)
	require.NoError(s.T, err)
	for _, n := range change.Add {
		cfg, err := s.Secrets.Node(n.NodeID(), "/data")
		require.NoError(s.T, err)
		cfg.StateDir = StateDir
		added = append(added, &Machine{Config: cfg, Disk: disktest.New()})
	}
	s.Machines = append(s.Machines, added...)
	return added
}

// SwapData gives halted machines the data folders of other disks, or with nil empty ones, and returns their own.
// Their state and key folders stay as they are.
func (s *Steered) SwapData(machines []*Machine, data []*disktest.Disk) (unmounted []*disktest.Disk) {
	for i, m := range machines {
		next := disktest.New()
		if data != nil {
			next = data[i].CrashClone(vfs.CrashCloneCfg{})
		}
		for _, dir := range []string{StateDir, ApartKeyDir} {
			require.NoError(s.T, next.RemoveAll(dir))
			_, err := vfs.Clone(m.Disk, next, dir, dir, vfs.CloneSync)
			require.NoError(s.T, err)
		}
		unmounted, m.Disk = append(unmounted, m.Disk), next
	}
	return unmounted
}

// RequireProblem checks that a site's status names a problem.
func (s *Steered) RequireProblem(siteName, text string) {
	status, err := s.Client(siteName).Status(s.T.Context())
	require.NoError(s.T, err)
	require.Contains(s.T, strings.Join(status.Problems, "\n"), text)
}

// RequireAudited checks that the audit trail has an entry.
func (s *Steered) RequireAudited(action, detail string) {
	require.True(s.T, slices.ContainsFunc(Collect(s.T, s.Client("").Audit(s.T.Context())), func(entry *client.AuditEvent) bool {
		return entry.Action == action && strings.Contains(entry.Detail, detail)
	}))
}
