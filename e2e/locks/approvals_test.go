//go:build unix

package locks

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestR29_NoOnePersonDestroysOrReadsEverything(t *testing.T) {
	t.Parallel()
	c, dir := e2e.StartCluster(t, "--erasures-per-day", "2"), t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	user := func(name string) *e2e.User { return e2e.NewUser(t, file(name+".json")) }
	enrol := func(name, token string) e2e.Result { return user(name).Pipe([]byte(token), "enrol") }
	admin, alice, bob := user("root"), user("alice"), user("bob")
	approve := func(refusal string) {
		require.Contains(t, refusal, "approval grant")
		alice.OK("approval", "grant", regexp.MustCompile(`approval grant (\w+)`).FindStringSubmatch(refusal)[1])
	}
	c.OK("credential", "issue", "root", "--role", "admin", "--out", admin.Config)
	putAside := admin.OK("credential", "invite", "spare", "--role", "compliance")
	invited := admin.Pipe(nil, "credential", "invite", "alice", "--role", "compliance")
	require.Zero(t, invited.Code)
	require.Contains(t, invited.Stderr, "counts as the second person")
	require.Zero(t, enrol("alice", invited.Stdout).Code)

	admin.Fails(8, "credential", "issue", "root", "--role", "compliance", "--out", file("own.json"))
	require.NoFileExists(t, file("own.json"))
	refused := enrol("spare", putAside)
	require.Equal(t, 8, refused.Code)
	approve(refused.Stderr)
	require.Zero(t, enrol("spare", putAside).Code)

	printed := e2e.Recipe(t, "approvals.md", "approval grant", "alice.json", alice.Config, "bob.token", file("bob.token"))
	require.Contains(t, admin.Shell(printed), "exit 8")
	token, err := os.ReadFile(file("bob.token"))
	require.NoError(t, err)
	require.Zero(t, enrol("bob", string(token)).Code)

	folder := t.TempDir()
	e2e.WriteFile(t, filepath.Join(folder, "patient"), []byte("notes"))
	for range 3 {
		c.Backup(folder, "ward")
	}
	before := c.List()
	bob.OK("case", "open", "DSR-1", "--path", "patient")
	approve(bob.Fails(8, "case", "redact", "DSR-1", "--yes"))
	require.Equal(t, before, c.List(), "nothing is redacted until the command is repeated")
	bob.OK("case", "redact", "DSR-1", "--yes")
	copies := c.List()
	bob.OK("erase", copies[0].ID, "--yes")
	bob.OK("erase", copies[1].ID, "--yes")
	bob.Fails(8, "erase", copies[2].ID, "--yes")

	require.Zero(t, enrol("laptop-1", admin.OK("credential", "invite", "laptop-1", "--max-lock", "1mo")).Code)
	require.Contains(t, user("laptop-1").Fails(8, "backup", folder, "--lock", "1y"), "31d")
	saved := user("laptop-1").Backup(folder, "laptop-1", "--lock", "1mo")
	desk := user("desk")
	c.OK("credential", "issue", "desk", "--role", "restore", "--source", "laptop-*", "--out", desk.Config)
	desk.OK("ls", saved.ID)
	require.Len(t, desk.List(), 1)
	desk.Fails(8, "restore", copies[2].ID, file("out"))
	desk.Fails(8, "find", "*", "--source", "ward")
	desk.Fails(8, "check")
}
