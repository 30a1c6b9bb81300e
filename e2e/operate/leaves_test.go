//go:build unix

package operate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

// TestAnAdministratorLeaves runs that section of docs/runbook.md.
func TestAnAdministratorLeaves(t *testing.T) {
	t.Parallel()
	c, work := e2e.StartCluster(t), t.TempDir()
	ana := e2e.NewUser(t, filepath.Join(work, "ana.json"))
	c.OK("credential", "issue", "ana", "--role", "admin", "--out", ana.Config)
	c.OK("credential", "issue", "auditor", "--role", "auditor", "--out", filepath.Join(work, "auditor.json"))
	ana.OK("s3-key", "issue", "databases", "--bucket", "db-*")
	job := filepath.Join(work, "job.yaml")
	e2e.WriteFile(t, job, []byte("sources: [laptop-*]\npaths: [/home]\nwindow: 22:00-06:00\n"))
	ana.OK("job", "set", "homes", "--file", job)

	script := "cd " + work + "\n"
	for _, having := range []string{"invite bo", "s3-key issue", "revoke ana", "--by ana"} {
		script += e2e.Recipe(t, "runbook.md", having)
	}
	output := ana.Shell(script)
	require.Regexp(t, `databases +\w+ +db-\* +ana`, output)
	require.Contains(t, output, "the S3 key databases, which that credential had issued, has ended")
	require.Regexp(t, `job .*homes`, output, "the audit trail names her job")

	var keys []client.S3Key
	c.JSON(&keys, "s3-key", "list")
	require.Len(t, keys, 1)
	require.Equal(t, "bo", keys[0].IssuedBy)
	require.Contains(t, ana.Fails(8, "list"), "revoked")

	secrets, err := os.ReadFile(filepath.Join(c.Dir, "dev-cluster.json"))
	require.NoError(t, err)
	for _, name := range []string{"secrets.json", "copied.json"} {
		e2e.WriteFile(t, filepath.Join(work, name), secrets)
	}
	bo, alias := e2e.NewUser(t, filepath.Join(work, "bo.json")), e2e.NewUser(t, filepath.Join(work, "alias.json"))
	bo.OK("credential", "issue", "alias", "--role", "restore", "--secrets", filepath.Join(work, "copied.json"), "--out", alias.Config)
	alias.OK("list")
	output = bo.Shell("cd " + work + "\n" + e2e.Recipe(t, "runbook.md", "secret rotate"))
	require.Regexp(t, `alias +\w+ +restore +ends`, output)
	require.Regexp(t, `databases-2 +S3 key +ends`, output)
	require.Contains(t, alias.Fails(8, "list"), "ended with the master secret")
	require.Contains(t, bo.Fails(2, "secret", "rotate", "--secrets", filepath.Join(work, "copied.json")), "out of date")
	require.Contains(t, bo.Shell("lockvault status"), "Change 1 of the master secret is complete")
	bo.JSON(&keys, "s3-key", "list")
	require.Len(t, keys, 1)
	require.Equal(t, "databases-3", keys[0].Name)
}
