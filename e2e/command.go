//go:build unix

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Patience bounds every command and every wait. It catches hangs, and measures nothing.
const Patience = 3 * time.Minute

// scratch holds the programs of this run, and clusters its development clusters.
var scratch, clusters string

// janitor runs when its input ends, which is when the tests do, even by a panic or a kill.
const janitor = `read -r _
for cluster in "$2"/cluster-*; do "$1/lockvault" dev kill --dir "$cluster" all; done 2>/dev/null
rm -rf "$1" "$2"`

// Main is each package's TestMain.
func Main(m *testing.M) {
	if err := runSuite(m); err != nil {
		fmt.Fprintln(os.Stderr, "e2e:", err)
		os.Exit(1)
	}
}

func runSuite(m *testing.M) (err error) {
	// The tests use the base system's sh, cp and the like, even if PATH has only Go.
	if err := os.Setenv("PATH", os.Getenv("PATH")+":/usr/bin:/bin"); err != nil {
		return err
	}
	if scratch, err = os.MkdirTemp("", "lockvault-e2e-"); err != nil {
		return err
	}
	if clusters, err = os.MkdirTemp(clusterRoot(), "lockvault-e2e-"); err != nil {
		return err
	}
	cleaner := exec.Command("sh", "-c", janitor, "janitor", scratch, clusters)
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

// clusterRoot returns a folder in memory, unless TMPDIR is set or memory is short. A node is meant to have a disk
// to itself, and on many cores the suite would put hundreds on one. See journal/test-time.md.
func clusterRoot() string {
	const memory, leastRoom = "/dev/shm", 12 << 30
	if space, err := vfs.Default.GetDiskUsage(memory); err == nil && space.AvailBytes >= leastRoom && os.Getenv("TMPDIR") == "" {
		return memory
	}
	return os.TempDir()
}

var (
	build   = sync.OnceValues(func() (string, error) { return buildProgram("lockvault") })
	buildS3 = sync.OnceValues(func() (string, error) { return buildProgram("lockvault-s3") })

	buildForWindows = sync.OnceValues(func() (string, error) { return buildProgram("lockvault.exe", "GOOS=windows", "GOARCH=amd64") })
)

func buildProgram(name string, env ...string) (string, error) {
	// The test cache sees only the files that this process looks at.
	for _, dir := range []string{"../../cmd", "../../client", "../../internal"} {
		if err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(scratch, name)
	compile := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", path, "../../cmd/"+strings.TrimSuffix(name, ".exe"))
	compile.Env = append(os.Environ(), env...)
	if output, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, output)
	}
	return path, nil
}

// S3Binary returns the path of the lockvault-s3 program.
func S3Binary(t testing.TB) string {
	t.Helper()
	path, err := buildS3()
	require.NoError(t, err)
	return path
}

// Binary returns the path of the lockvault program. GOFLAGS=-race builds it with the race detector.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	require.NoError(t, err)
	return path
}

// User runs commands with one config and one cache folder.
type User struct {
	T      testing.TB
	Config string
	Cache  string
	// Env is added to each command's environment.
	Env []string

	patience time.Duration
}

// NewUser returns a user with an empty cache. The config may be "".
func NewUser(t testing.TB, config string) *User {
	return &User{T: t, Config: config, Cache: t.TempDir(), patience: Patience}
}

// WithNoLimit returns the user for a command that bounds its own steps. Only the limit of go test ends it.
func (u User) WithNoLimit() *User {
	u.patience = math.MaxInt64
	return &u
}

// Result is how a command ended. A signal gives code -1.
type Result struct {
	Code           int
	Stdout, Stderr string
}

// OutputDelay is how long a command's output is read after it has ended. What is unread by then is dropped,
// so it must outlast any stall of the test's own process.
const OutputDelay = 15 * time.Second

// Command returns a command that has not been started, and that ends with the test.
func (u *User) Command(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(u.T.Context(), u.patience)
	u.T.Cleanup(cancel)
	command := exec.CommandContext(ctx, Binary(u.T), args...)
	command.Env = append(os.Environ(), "LOCKVAULT_CONFIG="+u.Config, "XDG_CACHE_HOME="+u.Cache, "XDG_STATE_HOME="+u.Cache)
	command.Env = append(command.Env, "LOCKVAULT_TRUST_PIPE=1") // the test is the writer
	command.Env = append(command.Env, u.Env...)
	command.WaitDelay = OutputDelay
	return command
}

// Run runs a command to its end. It never stops the test, so any goroutine may call it.
func (u *User) Run(args ...string) Result { return u.Pipe(nil, args...) }

// Pipe is Run with bytes on standard input.
func (u *User) Pipe(stdin []byte, args ...string) Result {
	command := u.Command(args...)
	var stdout, stderr strings.Builder
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	if strings.Contains(stderr.String(), "\ngoroutine ") {
		u.T.Errorf("lockvault %q panicked:\n%s", args, stderr.String())
	}
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// OK runs a command that must succeed, and returns its standard output.
func (u *User) OK(args ...string) string {
	u.T.Helper()
	r := u.Run(args...)
	require.Zero(u.T, r.Code, "lockvault %q: %s", args, r.Stderr)
	return r.Stdout
}

// Fails runs a command that must exit with the code and one line on standard error, which it returns.
// The note on which job "latest" has taken may come before that line.
func (u *User) Fails(code int, args ...string) string {
	u.T.Helper()
	r := u.Run(args...)
	require.Equal(u.T, code, r.Code, "lockvault %q: %s", args, r.Stderr)
	if strings.HasPrefix(r.Stderr, "lockvault: taking ") {
		_, r.Stderr, _ = strings.Cut(r.Stderr, "\n")
	}
	require.Equal(u.T, 1, strings.Count(r.Stderr, "\n"), "lockvault %q should say one line: %s", args, r.Stderr)
	return r.Stderr
}

// Eventually waits for a condition.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited %v for %s", Patience, what)
	}
}
