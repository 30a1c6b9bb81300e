package backups

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestR17_ABadBackupIsNeverCalledGood(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--upload-timeout", "5s")

	t.Run("a command that fails", func(t *testing.T) {
		c, flags := c.In(t), []string{"backup", "--stdin-name", "dump", "--source", "failing", "--"}
		require.Contains(t, c.Fails(1, append(flags, "sh", "-c", "echo half; exit 1")...), "exit status 1")
		require.Contains(t, c.Fails(1, append(flags, "sh", "-c", "echo half; kill -9 $$")...), "killed")
		require.Contains(t, c.Fails(1, append(flags, "no-such-program")...), "no-such-program")
		require.Empty(t, c.List("--source", "failing"))
	})
	t.Run("a command that is silent for longer than the timeout", func(t *testing.T) {
		c := c.In(t)
		c.OK("backup", "--stdin-name", "dump", "--source", "slow", "--", "sh", "-c", "echo first; sleep 7; echo last")
		require.Equal(t, "first\nlast\n", c.OK("cat", c.List("--source", "slow")[0].ID, "dump"))
	})
	t.Run("a source that has turned empty", func(t *testing.T) {
		c := c.In(t)
		c.Backup(e2e.MakeTree(t, 1, 3, 100), "mounted")
		require.Contains(t, c.Fails(1, "backup", t.TempDir(), "--source", "mounted"), "--allow-empty")
		require.Len(t, c.List("--source", "mounted"), 1)
		c.Backup(t.TempDir(), "mounted", "--allow-empty")
	})
	t.Run("unreadable files", func(t *testing.T) { backUpUnreadableFiles(t, c.In(t)) })
	t.Run("an interruption", func(t *testing.T) { interruptABackup(t, c.In(t)) })
	t.Run("wrong usage", func(t *testing.T) {
		c, dir := c.In(t), t.TempDir()
		c.Fails(4, "backup", dir+"/missing", "--source", "wrong")
		c.Fails(1, "backup", os.DevNull, "--source", "wrong")
		c.Fails(2, "backup", dir)
		for _, args := range [][]string{
			{}, {dir, "--stdin-name", "x"}, {"--stdin-name", "../x"}, {"--stdin-name", "x", "--exclude", "y"}, {dir, "--exclude", "["},
			{dir, "--exclude-file", dir}, {dir, "--label", "=x"}, {dir, "--keep", "soon"}, {dir, "--limit-rate", "fast"},
		} {
			c.Fails(2, append([]string{"backup", "--source", "wrong"}, args...)...)
		}
		require.Empty(t, c.List("--source", "wrong"))
	})
}

func backUpUnreadableFiles(t *testing.T, c *e2e.Cluster) {
	home, source := openToAll(t), openToAll(t)
	for from, name := range map[string]string{e2e.Binary(t): "lockvault", c.Config: "client.json"} {
		require.NoError(t, exec.Command("install", "-m", "755", from, filepath.Join(home, name)).Run())
	}
	backUp := func(wantCode int) (stdout []byte, stderr string) {
		command := unprivileged(exec.Command(home+"/lockvault", "backup", source, "--source", "guarded", "--json", "--config", home+"/client.json"))
		var notes strings.Builder
		command.Env, command.Stderr = []string{"XDG_CACHE_HOME=" + home}, &notes
		stdout, _ = command.Output()
		require.Equal(t, wantCode, command.ProcessState.ExitCode(), notes.String())
		return stdout, notes.String()
	}
	e2e.WriteFile(t, source+"/secret\n", []byte("secret"))
	require.NoError(t, os.Chmod(source+"/secret\n", 0))
	backUp(1)
	require.Empty(t, c.List("--source", "guarded"))

	e2e.WriteFile(t, source+"/open", []byte("open"))
	require.NoError(t, os.Mkdir(source+"/shut", 0))
	stdout, stderr := backUp(7)
	require.Contains(t, stderr, source+`/secret\x0a: permission denied`)
	require.Contains(t, stderr, source+"/shut: permission denied")
	var result e2e.Saved
	require.NoError(t, json.Unmarshal(stdout, &result))
	require.Equal(t, "open", c.OK("cat", result.ID, "open"))
	require.Contains(t, c.Run("restore", result.ID, "--tar").Stderr, "is incomplete")
	restored := c.Run("restore", "latest", "--source", "guarded", t.TempDir(), "--json")
	require.Contains(t, restored.Stderr, "is incomplete")
	require.Contains(t, restored.Stdout, `"incomplete": true`)

	// A machine whose every backup is incomplete still renews its credential.
	aging, err := c.Handle().Secrets.Client(vault.Identity{
		Name: "guarded", Roles: vault.RoleSource, Source: "guarded", Expires: time.Now().AddDate(0, 0, 9).Unix(),
	})
	require.NoError(t, err)
	require.NoError(t, aging.Save(home+"/client.json"))
	if os.Geteuid() == 0 {
		require.NoError(t, errors.Join(os.Chown(home, nobody, nobody), os.Chown(home+"/client.json", nobody, nobody)))
	}
	backUp(7)
	renewed, err := client.LoadConfig(home + "/client.json")
	require.NoError(t, err)
	require.NotEqual(t, aging.Credential.Certificate, renewed.Credential.Certificate)
}

func interruptABackup(t *testing.T, c *e2e.Cluster) {
	const size = 16 << 20
	data, args := e2e.RandomBytes(7, size), []string{"backup", "--stdin-name", "image", "--source", "interrupted", "--json"}
	before := c.Status().Sites[0].ChunkBytes
	command := c.Command(args...)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = input.Write(data)
	require.NoError(t, err)
	e2e.Eventually(t, "most of it to be stored", func() bool { return c.Status().Sites[0].ChunkBytes > before+size*7/8 })
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.Error(t, command.Wait())
	require.Equal(t, 1, command.ProcessState.ExitCode())
	require.Empty(t, c.List("--source", "interrupted"))

	var again e2e.Saved
	require.NoError(t, json.Unmarshal([]byte(c.Pipe(data, args...).Stdout), &again))
	require.Less(t, again.NewBytes, int64(size/2))
}

// One long upload meets a killed node at each site, a paused one, and whole cleanup
// cycles, which can end only if it takes checkpoints.
func TestR12_ALongBackupOutlivesNodesAndCleanupCycles(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "4KiB")
	command := c.Command("backup", "--stdin-name", "image", "--source", "long", "--site", "east", "--json")
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	var all []byte
	for step, fault := range [][]string{
		{"dev", "kill", "--dir", c.Dir, c.LeaderOf("east")}, {"gc", "--wait"},
		{"dev", "kill", "--dir", c.Dir, "west-2"}, {"dev", "start", "--dir", c.Dir, "east"},
		{"dev", "pause", "--dir", c.Dir, "east-5"}, {"dev", "resume", "--dir", c.Dir, "east-5"}, {"gc", "--wait"},
	} {
		part := e2e.RandomBytes(uint64(100+step), 12<<20)
		all = append(all, part...)
		_, err := input.Write(part) // it returns with the last megabytes still on their way
		require.NoError(t, err, "the client stopped reading")
		c.OK(fault...)
	}
	require.NoError(t, input.Close())
	err = command.Wait()
	require.NoError(t, err, stderr.String())
	var result e2e.Saved
	require.NoError(t, json.Unmarshal([]byte(stdout.String()), &result))
	c.OK("gc", "--wait")
	for _, site := range e2e.BothSites {
		require.True(t, string(all) == c.OK("cat", result.ID, "image", "--site", site), "the copy at %s differs", site)
	}
}
