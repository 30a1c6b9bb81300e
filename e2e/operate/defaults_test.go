//go:build linux

package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestDefaultsNeitherLeakNorMislead(t *testing.T) {
	t.Parallel()
	whole := e2e.StartCluster(t)

	t.Run("the master secret is saved only if its file is named", func(t *testing.T) {
		c, home := whole.In(t), t.TempDir()
		secrets := c.Handle().Secrets
		node, err := secrets.Node(secrets.Map.Nodes[0].NodeID(), "/srv/lockvault/0")
		require.NoError(t, err)
		other, err := config.NewCluster(secrets.Map.CloneVT())
		require.NoError(t, err)
		require.NoError(t, secrets.Save(home+"/secrets.json"))
		require.NoError(t, node.Save(home+"/east-0.json"))
		require.NoError(t, node.Save(home+"/node.json"))
		require.NoError(t, other.Save(home+"/secrets-of-another.json"))
		e2e.WriteFile(t, home+"/east-1.json", []byte(`{"lockvault": `))

		r := c.Run("backup", home, "--source", "admin")
		require.Zero(t, r.Code, r.Stderr)
		require.Equal(t, 3, strings.Count(r.Stderr, "master secret"), r.Stderr)
		var saved []struct{ Path string }
		c.JSON(&saved, "ls", "latest", "--source", "admin")
		require.Equal(t, []struct{ Path string }{{"east-1.json"}, {"secrets-of-another.json"}}, saved)

		require.Contains(t, c.OK("cat", c.Backup(home+"/secrets.json", "named").ID, "secrets.json"), "master_secret")
	})

	t.Run("a source in another letter case is suggested", func(t *testing.T) {
		c, home := whole.In(t), t.TempDir()
		e2e.WriteFile(t, home+"/file", []byte("x"))
		c.Backup(home, "ABC-Laptop")
		for _, command := range [][]string{{"list"}, {"ls", "latest"}} {
			require.Contains(t, c.Run(append(command, "--source", "abc-laptop ")...).Stderr, `did you mean the source "ABC-Laptop"`)
		}
	})

	t.Run("tokens are for their file's owner alone", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "alice.token")
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, file.Chmod(0o644))
		command := whole.In(t).Command("credential", "invite", "alice", "--role", "compliance")
		command.Stdout = file
		require.NoError(t, command.Run())
		info, err := file.Stat()
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
		require.NotZero(t, info.Size())
	})

	t.Run("a change that cannot be printed is still done", func(t *testing.T) {
		c := whole.In(t)
		full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer full.Close()
		c.Backup(e2e.MakeTree(t, 1, 2, 10), "changed")
		for _, args := range [][]string{
			{"hold", "--name", "h", "--reason", "r"}, {"release", "--name", "h", "--reason", "r"},
			{"redact", "--path", "dir0/file0", "--yes"}, {"erase", "--yes"},
		} {
			var said strings.Builder
			command := c.Command(append(args, "latest", "--source", "changed")...)
			command.Stdout, command.Stderr = full, &said
			require.NoError(t, command.Run(), "%q: %s", args, &said)
			require.Contains(t, said.String(), "could not be printed")
		}
		require.Empty(t, c.List("--source", "changed"))
		for _, args := range [][]string{{"quota", "set", "unprinted", "1GiB"}, {"quota", "remove", "unprinted"}, {"policy", "set", "unprinted", "--sources", "unprinted", "--daily", "3"}} {
			command := c.Command(args...)
			command.Stdout = full
			require.NoError(t, command.Run(), "%q", args)
		}
	})

	t.Run("a count with a zero before it is not octal", func(t *testing.T) {
		require.Contains(t, whole.In(t).OK("policy", "set", "padded", "--sources", "none", "--daily", "030"), "30 daily")
	})
}
