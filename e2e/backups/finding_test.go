//go:build unix

package backups

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

type described struct {
	ID, Source string
	Created    time.Time
	Top        *string
	Labels     map[string]string
}

func listOf(u *e2e.User, flags ...string) (ids []string, all []described) {
	u.JSON(&all, append([]string{"list"}, flags...)...)
	for _, b := range all {
		ids = append(ids, b.ID)
	}
	return ids, all
}

func TestTheRightBackupIsFound(t *testing.T) {
	t.Parallel()
	c, top := e2e.StartCluster(t), t.TempDir()
	file := filepath.Join(top, "etc", "motd")
	e2e.WriteFile(t, file, []byte("monday"))
	first := c.Backup(top, "web1", "--label", "ticket=881", "--keep", "30d").ID
	e2e.WriteFile(t, file, []byte("tuesday"))
	second, alone := c.Backup(top, "web1").ID, c.Backup(file, "web/2", "--label", "ticket=882").ID
	odd := c.Backup(top, "web[1]").ID
	_, all := listOf(c.User)
	require.Equal(t, described{first, "web1", all[0].Created, &top, map[string]string{"ticket": "881"}}, all[0])
	require.Contains(t, c.OK("list"), top+"  ticket=881")
	monday, tuesday := all[0].Created.Format(time.RFC3339Nano), all[1].Created.Format(time.RFC3339Nano)
	for _, filter := range []struct{ flags, want []string }{
		{[]string{"--source", "web*"}, []string{first, second, alone, odd}},
		{[]string{"--source", "web?2"}, []string{alone}},
		{[]string{"--source", "web[1]"}, []string{odd}},
		{[]string{"--source", "db*"}, nil},
		{[]string{"--source", "web1", "--since", tuesday}, []string{second}},
		{[]string{"--until", monday}, []string{first}},
		{[]string{"--label", "ticket"}, []string{first, alone}},
		{[]string{"--label", "ticket=882"}, []string{alone}},
	} {
		ids, _ := listOf(c.User, filter.flags...)
		require.Equal(t, filter.want, ids, filter.flags)
	}

	auditor := c.As(vault.Identity{Name: "auditor", Roles: vault.RoleAuditor})
	_, all = listOf(auditor)
	require.True(t, len(all) == 4 && all[0].Top == nil && all[0].Labels == nil, "%v", all)
	auditor.Fails(8, "list", "--label", "ticket")
	own, all := listOf(c.As(vault.Identity{Name: "web1", Roles: vault.RoleSource, Source: "web1"}), "--source", "web*")
	require.Equal(t, []string{first, second}, own)
	require.Equal(t, "881", all[0].Labels["ticket"])

	require.Equal(t, "monday", c.OK("cat", "latest", file, "--source", "web1", "--at", monday))
	require.Equal(t, "tuesday", c.OK("cat", "latest", "/etc/motd", "--source", "web1", "--at", tuesday))
	require.Equal(t, "tuesday", c.OK("cat", alone, file))
	require.Contains(t, c.OK("diff", "latest", "latest", "--source", "web1", "--at", monday), "modified  etc/motd")
	c.Fails(4, "ls", "latest", "--source", "web1", "--at", "2001-01-01")
	c.Fails(2, "ls", second, "--at", monday)
	c.Fails(4, "ls", second, filepath.Join(top, "nothing"))
	c.Restores(second, top, "--path", filepath.Dir(top))

	for _, name := range []string{"one", "two", "one", "three"} {
		require.Zero(t, c.Pipe([]byte(c.OK("list", "--source", "wal", "--brief", "--json")), "backup", "--stdin-name", name, "--source", "wal").Code)
	}
	wal, _ := listOf(c.User, "--source", "wal")
	for range 2 {
		require.Equal(t, c.OK("cat", wal[2], "one"), c.OK("cat", "latest", "one", "--by-name", "--source", "wal"))
		c.Fails(4, "cat", "latest", "four", "--by-name", "--source", "wal")
	}
	c.OK("erase", wal[2], "--yes")
	require.Equal(t, "[]\n", c.OK("cat", "latest", "one", "--by-name", "--source", "wal"))
}
