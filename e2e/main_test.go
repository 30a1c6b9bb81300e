//go:build unix

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// patience bounds every command and every wait. It catches hangs, and measures nothing.
const patience = 3 * time.Minute

// scratch holds the binary and every cluster of this run.
var scratch string

// janitor runs when its input ends, which is when the tests do, even by a panic or a kill.
const janitor = `read -r _
for cluster in "$1"/cluster-*; do "$1/lockvault" dev kill --dir "$cluster" all; done 2>/dev/null
rm -rf "$1"`

func TestMain(m *testing.M) {
	if err := runSuite(m); err != nil {
		fmt.Fprintln(os.Stderr, "e2e:", err)
		os.Exit(1)
	}
}

func runSuite(m *testing.M) (err error) {
	if scratch, err = os.MkdirTemp("", "lockvault-e2e-"); err != nil {
		return err
	}
	cleaner := exec.Command("sh", "-c", janitor, "janitor", scratch)
	cleaner.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	lifeline, err := cleaner.StdinPipe()
	if err != nil {
		return err
	}
	if err := cleaner.Start(); err != nil {
		return err
	}
	m.Run()
	return errors.Join(lifeline.Close(), cleaner.Wait())
}

var build = sync.OnceValues(func() (string, error) {
	// The test cache sees only the files that this process looks at.
	for _, dir := range []string{"../cmd", "../client", "../internal"} {
		if err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(scratch, "lockvault")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "../cmd/lockvault").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, output)
	}
	return path, nil
})

// binary returns the path of the lockvault program. GOFLAGS=-race builds it with the race detector.
func binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	require.NoError(t, err)
	return path
}

// user runs commands with one config and one cache folder.
type user struct {
	t      testing.TB
	config string
	cache  string
}

// newUser returns a user with an empty cache. The config may be "".
func newUser(t testing.TB, config string) *user {
	return &user{t: t, config: config, cache: t.TempDir()}
}

// result is how a command ended. A signal gives code -1.
type result struct {
	code           int
	stdout, stderr string
}

// command returns a command that has not been started, and that ends with the test.
func (u *user) command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(u.t.Context(), patience)
	u.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binary(u.t), args...)
	command.Env = append(os.Environ(), "LOCKVAULT_CONFIG="+u.config, "XDG_CACHE_HOME="+u.cache, "XDG_STATE_HOME="+u.cache)
	command.WaitDelay = time.Second
	return command
}

// run runs a command to its end. It never stops the test, so any goroutine may call it.
func (u *user) run(args ...string) result { return u.pipe(nil, args...) }

// pipe is run with bytes on standard input.
func (u *user) pipe(stdin []byte, args ...string) result {
	command := u.command(args...)
	var stdout, stderr strings.Builder
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	if strings.Contains(stderr.String(), "\ngoroutine ") {
		u.t.Errorf("lockvault %q panicked:\n%s", args, stderr.String())
	}
	return result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// ok runs a command that must succeed, and returns its standard output.
func (u *user) ok(args ...string) string {
	u.t.Helper()
	r := u.run(args...)
	require.Zero(u.t, r.code, "lockvault %q: %s", args, r.stderr)
	return r.stdout
}

// fails runs a command that must exit with the code and one line on standard error, which it returns.
func (u *user) fails(code int, args ...string) string {
	u.t.Helper()
	r := u.run(args...)
	require.Equal(u.t, code, r.code, "lockvault %q: %s", args, r.stderr)
	require.Equal(u.t, 1, strings.Count(r.stderr, "\n"), "lockvault %q should say one line: %s", args, r.stderr)
	return r.stderr
}

// eventually waits for a condition.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited %v for %s", patience, what)
	}
}
