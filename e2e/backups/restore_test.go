//go:build unix

package backups

import (
	"context"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// slowRestore starts a restore that needs minutes, and returns once it has staged some bytes.
func slowRestore(c *e2e.Cluster, id string, flags ...string) (command *exec.Cmd, dest string, stderr *strings.Builder) {
	dest, stderr = filepath.Join(c.T.TempDir(), "restored"), new(strings.Builder)
	command = c.Command(append([]string{"restore", id, dest, "--limit-rate", "32KiB"}, flags...)...)
	command.Stderr = stderr
	require.NoError(c.T, command.Start())
	e2e.Eventually(c.T, "bytes in the staging", func() (staged bool) {
		_ = filepath.Walk(dest, func(_ string, info fs.FileInfo, err error) error {
			staged = staged || err == nil && info.Mode().IsRegular() && info.Size() > 0
			return nil
		})
		return staged
	})
	return command, dest, stderr
}

func endsWith(t testing.TB, code int, command *exec.Cmd, stderr *strings.Builder) {
	t.Helper()
	_ = command.Wait()
	require.Equal(t, code, command.ProcessState.ExitCode(), stderr.String())
	require.Equal(t, 1, strings.Count(stderr.String(), "\n"), stderr.String())
}

func TestR15_NoRestoreSucceedsAfterAnErasure(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	source := e2e.MakeTree(t, 15, 8, 1<<20)

	t.Run("running", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "running", "--site", "east").ID
		command, dest, stderr := slowRestore(c, id, "--site", "west")
		c.OK("erase", id, "--yes")
		endsWith(t, 4, command, stderr)
		require.NoDirExists(t, dest)
	})
	t.Run("paused", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "paused").ID
		command, dest, stderr := slowRestore(c, id)
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
		c.OK("erase", id, "--yes")
		require.NoError(t, command.Process.Signal(syscall.SIGCONT))
		endsWith(t, 4, command, stderr)
		require.NoDirExists(t, dest)
	})
	t.Run("a stream that has fetched everything", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "stream").ID
		command, stderr := c.Command("cat", id, "dir0/file0"), new(strings.Builder)
		command.Stderr = stderr
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = io.ReadFull(stdout, make([]byte, 1))
		require.NoError(t, err)
		c.OK("erase", id, "--yes")
		rest, err := io.ReadAll(stdout)
		require.NoError(t, err)
		require.Less(t, len(rest), 256<<10, "no more than the pipe held and the write that was waiting")
		endsWith(t, 4, command, stderr)
	})
	t.Run("interrupted, then resumed", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "resumed").ID
		for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
			command, dest, stderr := slowRestore(c, id)
			if signal == os.Kill { // which would cut the first chunk's write short, where a stop waits for it
				require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
				_, err := syscall.Wait4(command.Process.Pid, nil, syscall.WUNTRACED, nil)
				require.NoError(t, err)
			}
			require.NoError(t, command.Process.Signal(signal))
			if signal == os.Kill {
				require.Error(t, command.Wait())
			} else {
				endsWith(t, 1, command, stderr)
				require.Contains(t, stderr.String(), "interrupted")
			}
			var result struct {
				Reused int `json:"reused_bytes"`
			}
			c.JSON(&result, "restore", id, dest)
			require.Positive(t, result.Reused, signal)
			require.Equal(t, e2e.DescribeTree(t, source), e2e.DescribeTree(t, dest))
		}
	})
	t.Run("killed, then asked for by another name", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "renamed").ID
		command, dest, _ := slowRestore(c, id)
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
		c.OK("erase", id, "--yes")
		c.Fails(4, "restore", "latest", dest, "--source", "renamed")
		require.Empty(t, e2e.DescribeTree(t, dest))
	})
	t.Run("cut off", func(t *testing.T) {
		c := c.In(t)
		id := c.Backup(source, "cut-off").ID
		command, dest, stderr := slowRestore(c, id, "--site", "west")
		c.Dev("pause", "west")
		endsWith(t, 5, command, stderr)
		names, err := os.ReadDir(dest)
		require.NoError(t, err)
		require.Len(t, names, 1)
		require.Contains(t, names[0].Name(), ".lockvault-restore-")
		c.Restores(id, source)

		c.Dev("resume", "west")
		c.WaitHealthy()
		c.OK("erase", id, "--yes")
		c.Fails(4, "restore", id, dest, "--site", "west")
		require.Empty(t, e2e.DescribeTree(t, dest))
	})
}

func TestLookingInsideBackups(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	source := t.TempDir()
	for _, name := range []string{"docs/a.txt", "docs/old/b.TXT", "docs/old/c.pdf", "odd\nname\xfe", "z"} {
		e2e.WriteFile(t, filepath.Join(source, name), []byte(name))
	}
	first := c.Backup(source, "desk").ID
	e2e.WriteFile(t, source+"/docs/a.txt", []byte("edited"))
	e2e.WriteFile(t, source+"/docs/old/new", nil)
	require.NoError(t, os.Remove(source+"/docs/old/c.pdf"))
	second := c.Backup(source, "desk").ID

	rows := func(args ...string) (lines []string) {
		var found []struct{ ID, Change, Path string }
		c.JSON(&found, args...)
		for _, row := range found {
			path, err := strconv.Unquote(`"` + strings.ReplaceAll(row.Path, `"`, `\"`) + `"`)
			require.NoError(t, err)
			lines = append(lines, strings.TrimSpace(row.ID+row.Change+" "+path))
		}
		require.Equal(t, len(lines), strings.Count(c.OK(args...), "\n"), "a table has a line for each row")
		return lines
	}
	require.Equal(t, []string{"docs", "docs/a.txt", "docs/old", "docs/old/b.TXT", "docs/old/c.pdf", "odd\nname\xfe", "z"}, rows("ls", first))
	require.Equal(t, []string{"docs", "odd\nname\xfe", "z"}, rows("ls", first[:6], "--depth", "1"))
	require.Equal(t, []string{"docs/old/b.TXT", "docs/old/new"}, rows("ls", "latest", "docs/old/", "--source", "desk"))
	require.Equal(t, []string{"z"}, rows("ls", first, "z"))
	require.Equal(t, []string{"modified docs/a.txt", "metadata docs/old", "removed docs/old/c.pdf", "added docs/old/new"}, rows("diff", first, second))
	require.Empty(t, rows("diff", second, "latest", "--source", "desk"))
	require.Equal(t, []string{first + " docs/a.txt", second + " docs/a.txt"}, rows("find", "*.txt"))
	require.Equal(t, []string{first + " docs/old/b.TXT", second + " docs/old/b.TXT"}, rows("find", "docs/**/B.*", "-i"))
	require.Empty(t, rows("find", "absent", "--source", "desk"))
	c.Fails(4, "find", "*", "--source", "nobody")
	require.Equal(t, "odd\nname\xfe", c.OK("cat", first, "odd\nname\xfe"))
	require.Equal(t, "edited", c.OK("cat", second, "/docs/a.txt"))

	c.Fails(1, "cat", first, "docs")
	c.Fails(2, "find", "[")
	c.Fails(4, "cat", second, "docs/old/c.pdf")
	c.Fails(4, "ls", first, "nothing")
	c.Fails(4, "restore", first, t.TempDir(), "--path", "nothing")
	c.Fails(4, "restore", strings.Repeat("f", 32), t.TempDir())
	c.Fails(4, "restore", "nonsense", t.TempDir())
	c.Fails(1, "restore", first, source+"/z", "--overwrite")
}

func TestRestoresUnderLoadSurviveDyingNodesAndSites(t *testing.T) {
	t.Parallel()
	const restorers = 6
	c := e2e.StartCluster(t)
	source := e2e.MakeTree(t, 16, 60, 100<<10)
	id, want := c.Backup(source, "server", "--site", "east").ID, e2e.DescribeTree(t, source)

	var done atomic.Int64
	var group sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer group.Wait()
	defer stop()
	for range restorers {
		u, dest := e2e.NewUser(t, c.Config), filepath.Join(t.TempDir(), "restored")
		group.Go(func() {
			for ; ctx.Err() == nil; done.Add(1) {
				if r := u.Run("restore", id, dest); assert.Zero(t, r.Code, r.Stderr) {
					assert.Equal(t, want, e2e.DescribeTree(t, dest))
				}
				assert.NoError(t, os.RemoveAll(dest))
			}
		})
	}
	for _, fault := range [][2]string{
		{"kill", "east-0"}, {"pause", "east-1"}, {"pause", "east"}, {"kill", "west-0"}, {"kill", "east"}, {"kill", "west-1"},
	} {
		c.Dev(fault[0], fault[1])
		goal := done.Load() + 2*restorers
		e2e.Eventually(t, "restores after "+fault[0]+" "+fault[1], func() bool { return done.Load() >= goal })
	}
}
