//go:build unix

package operate

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// TestCredentialsOnOutageDay follows docs/credentials.md.
func TestCredentialsOnOutageDay(t *testing.T) {
	t.Parallel()
	c, work := e2e.StartCluster(t), t.TempDir()
	folder := e2e.MakeTree(t, 1, 4, 100<<10)
	own, other := c.Backup(folder, "web-1").ID, c.Backup(folder, "web-2").ID
	user := func(file string) *e2e.User { return e2e.NewUser(t, filepath.Join(work, file+".json")) }
	require.NoError(t, c.Handle().Secrets.Save(work+"/secrets"))
	offline := func(file, name, role string) *e2e.User {
		u := user(file)
		u.OK("credential", "issue", name, "--role", role, "--secrets", work+"/secrets", "--out", u.Config)
		return u
	}
	enrol := func(u *e2e.User, invite ...string) *e2e.User {
		r := u.Pipe([]byte(c.OK(append([]string{"credential", "invite"}, invite...)...)), "enrol")
		require.Zero(t, r.Code, r.Stderr)
		return u
	}

	t.Log("a name is revoked however its credentials were made")
	bob := offline("bob", "bob", "restore")
	c.OK("credential", "revoke", "bob")
	require.Contains(t, bob.Fails(8, "list"), "revoked")
	offline("bob-again", "bob", "restore").OK("list")

	t.Log("even one that the cluster never met, made by a clock that is ahead of all the others")
	c.Dev("kill", "east")
	c.Dev("kill", "west")
	unmet := offline("unmet", "unmet", "source")
	c.Dev("start", "east")
	c.Dev("start", "west")
	c.WaitHealthy()
	made, err := config.LoadClient(unmet.Config)
	require.NoError(t, err)
	id, err := made.Identity()
	require.NoError(t, err)
	require.Zero(t, id.Made, "no clock may order it after a revocation")
	c.Fails(4, "credential", "revoke", "unmet")
	require.Contains(t, unmet.Fails(8, "list"), "revoked")

	t.Log("either site alone gives a replacement server its own backups, and nothing more")
	for _, sites := range [][2]string{{"east", "west"}, {"west", "east"}} {
		lost, left := sites[0], sites[1]
		c.Dev("kill", lost)
		if lost == "east" {
			require.Contains(t, c.Fails(5, "credential", "invite", "web-1"), "--recovery")
		}
		server, stolen := enrol(user(left), "web-1", "--recovery"), user("stolen-"+left)
		server.Restores(own, folder)
		server.Restores("latest", folder)
		require.NotZero(t, server.Run("restore", other, t.TempDir()).Code)
		server.Fails(8, "backup", folder)

		c.OK("credential", "issue", "stolen", "--source", "web-2", "--recovery", "--out", stolen.Config)
		stolen.Restores(other, folder)
		c.OK("credential", "revoke", "stolen", "--recovery")
		require.Contains(t, stolen.Fails(8, "list"), "revoked")
		require.Contains(t, c.OK("audit", "list", "--site", left), `to restore "web-2"`)

		c.Dev("start", lost)
		c.WaitHealthy()
		server.Restores(own, folder, "--site", lost)
		stolen.Fails(8, "list", "--site", lost)
	}
	var listed []client.Credential
	c.JSON(&listed, "credential", "list", "web-1")
	require.Len(t, listed, 2)
	require.ElementsMatch(t, []string{"east", "west"}, []string{listed[0].RecoverySite, listed[1].RecoverySite})
	enrol(user("west"), "web-1").Backup(folder, "web-1")

	t.Log("the first administrator is listed, and revoked by name")
	second := offline("second", "second", "admin")
	require.Contains(t, second.OK("credential", "list"), "dev")
	second.OK("credential", "revoke", "dev")
	c.Fails(8, "list")
}
