//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// Recipe returns the first block of shell commands on a page of the manual that has a text, with pairs of texts replaced.
func Recipe(t testing.TB, page, having string, oldNew ...string) string {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
		if strings.Contains(block[1], having) {
			return strings.NewReplacer(oldNew...).Replace(block[1])
		}
	}
	t.Fatalf("%s has no recipe with %q", page, having)
	return ""
}

// Shell runs a bash script that must succeed, and returns its output. The script can call lockvault as this user.
// What it leaves running is stopped when the test ends.
func (u *User) Shell(script string) string {
	u.T.Helper()
	output, err := u.TryShell(script)
	require.NoError(u.T, err, output)
	return output
}

// TryShell is Shell for a script that may fail.
func (u *User) TryShell(script string) (string, error) {
	log, err := os.Create(filepath.Join(u.T.TempDir(), "output"))
	require.NoError(u.T, err)
	defer log.Close()
	ended, lifeline, err := os.Pipe()
	require.NoError(u.T, err)
	defer ended.Close()
	u.T.Cleanup(func() { _ = lifeline.Close() })
	const stopGroup = "( (read -r _ <&3 || kill 0) & )\n"

	shell := u.Command()
	shell.Env = append(shell.Env, "PATH="+filepath.Dir(shell.Path)+":"+os.Getenv("PATH"))
	shell.Path, shell.Args = "/bin/bash", []string{"bash", "-ec", stopGroup + script}
	shell.Stdout, shell.Stderr, shell.ExtraFiles = log, log, []*os.File{ended}
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	failure := shell.Run()
	output, err := os.ReadFile(log.Name())
	require.NoError(u.T, err)
	return string(output), failure
}

// ShortTempDir is t.TempDir for sockets, whose paths have a low limit.
func ShortTempDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "lv")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}
