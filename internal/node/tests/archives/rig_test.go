// Package archives tests on whole nodes that backups leave the cluster and come in without defeating locks or erasure (R31).
package archives

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestMain(m *testing.M) { nodetest.Main(m) }

// office is a cluster's, with an archive's keys.
type office struct {
	nodetest.Office
	recipient *client.ArchiveRecipient
	key       *client.ArchiveKey
}

func withKeys(o nodetest.Office) office {
	path := filepath.Join(o.TempDir(), "vault.key")
	recipient, err := client.GenerateArchiveKey(path)
	require.NoError(o, err)
	key, err := client.ReadArchiveKey(path)
	require.NoError(o, err)
	return office{o, recipient, key}
}

func inOffice(t *testing.T, run func(office)) {
	t.Parallel()
	nodetest.InOffice(t, func(o nodetest.Office) { run(withKeys(o)) })
}

func withSites(t *testing.T, cells int, run func(office, nodetest.TwoSites)) {
	nodetest.WithSites(t, cells, func(t *testing.T, c nodetest.TwoSites) {
		run(withKeys(nodetest.Office{T: t, Client: c.Client(""), Cluster: c.Cluster, Ctx: c.Ctx}), c)
	})
}

// elsewhere runs a new cluster, with secrets of its own.
func (o office) elsewhere(run func(office)) {
	c := nodetest.NewCluster(o.T)
	defer c.Close()
	require.NotEqual(o, o.Cluster.Secrets.Map.ClusterId, c.Secrets.Map.ClusterId)
	o.Cluster, o.Client = c, c.Client("")
	require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
	run(o)
}

func (o office) as(name string, roles vault.Roles) office {
	grant := client.Grant{Name: name, Roles: roles}
	if roles&vault.RoleSource != 0 {
		grant.Source = "*"
	}
	if roles == vault.RoleSource {
		grant.Source = name
	}
	configs, err := o.Issue(o.Ctx, []client.Grant{grant})
	require.NoError(o, err)
	o.Client, err = client.New(configs[0], client.Options{Cache: client.NoCache{}, Network: &o.Cluster.Network})
	require.NoError(o, err)
	o.Cluster.Clients = append(o.Cluster.Clients, o.Client)
	return o
}

func (o office) options(all bool) client.ArchiveOptions {
	return client.ArchiveOptions{Sources: []string{"*"}, All: all, Recipient: o.recipient}
}

// written returns a new archive of all sources, its folder, and its backups.
func (o office) written(name string, all bool) (dir string, ids []client.BackupID) {
	o.Helper()
	dir = filepath.Join(o.TempDir(), name)
	made, err := o.WriteArchive(o.Ctx, name, dir, o.options(all))
	require.NoError(o, err)
	return dir, made.IDs
}

func (o office) tryImport(dir string) (*client.ImportedArchive, error) {
	folder, err := client.OpenArchive(dir, o.key)
	require.NoError(o, err)
	defer folder.Close()
	return o.ImportArchive(o.Ctx, folder, client.ImportOptions{})
}

// imported returns each backup's new ID by its old.
func (o office) imported(dir string) map[client.BackupID]client.BackupID {
	o.Helper()
	made, err := o.tryImport(dir)
	require.NoError(o, err)
	ids := map[client.BackupID]client.BackupID{}
	for _, b := range append(made.Added, made.Present...) {
		ids[b.From] = b.ID
	}
	return ids
}

func (o office) retire(name string) error {
	_, _, err := o.RetireArchive(o.Ctx, name)
	return err
}

func (o office) listing(id client.BackupID) *client.Listing {
	o.Helper()
	l, err := o.Describe(o.Ctx, id)
	require.NoError(o, err)
	return l
}

func (o office) all(source string) (ids []client.BackupID) {
	for _, l := range nodetest.Collect(o.T, o.List(o.Ctx, source)) {
		ids = append(ids, l.ID)
	}
	return ids
}

// approve grants the request that a refusal names, and returns its text.
func (o office) approve(refusal error) string {
	o.Helper()
	require.ErrorIs(o, refusal, client.Denied)
	found := regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(refusal.Error())
	require.NotNil(o, found, "%v", refusal)
	granted, err := o.Approve(o.Ctx, found[1])
	require.NoError(o, err)
	return granted.Action
}

func errOf[T any](_ T, err error) error { return err }

func from(source string) client.BackupOptions { return client.BackupOptions{Source: source} }

func span(t *testing.T, text string) client.Span {
	s, err := client.ParseSpan(text)
	require.NoError(t, err)
	return s
}

// filesIn returns the paths of all that is not a folder.
func filesIn(t *testing.T, top string) (paths []string) {
	require.NoError(t, filepath.WalkDir(top, func(path string, d os.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			path, err = filepath.Rel(top, path)
			paths = append(paths, filepath.ToSlash(path))
		}
		return err
	}))
	return paths
}
