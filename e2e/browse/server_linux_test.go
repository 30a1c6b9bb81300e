package browse

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// server is a running mount or nbd.
type server struct {
	*exec.Cmd
	path string
}

// serve returns once the command says that it is ready.
func serve(t *testing.T, u *e2e.User, path string, args ...string) server {
	command := u.WithNoLimit().Command(append(args, "--json")...)
	command.Stderr = t.Output()
	command.Cancel = func() error {
		_ = command.Process.Signal(syscall.SIGCONT)
		return command.Process.Signal(syscall.SIGTERM)
	}
	command.WaitDelay = 0
	ready, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.NoError(t, json.NewDecoder(ready).Decode(new(any)))
	return server{command, path}
}

func mount(t *testing.T, u *e2e.User, flags ...string) server {
	dir := t.TempDir()
	return serve(t, u, dir, append([]string{"mount", dir}, flags...)...)
}

func (s server) signal(t *testing.T, signal syscall.Signal) {
	require.NoError(t, s.Process.Signal(signal))
}

func needFUSE(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	_ = device.Close()
	if os.Geteuid() != 0 {
		needtest.Programs(t, "fusermount3")
	}
}

func run(t *testing.T, name string, args ...string) string {
	output, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
	return string(output)
}

const imageBytes, imageDataAt, imageDataBytes = 64 << 20, 32 << 20, 5 << 20

// makeImage makes disk.img, which has data only in its middle.
func makeImage(t *testing.T, folder string) string {
	file, err := os.Create(filepath.Join(folder, "disk.img"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(e2e.RandomBytes(7, imageDataBytes), imageDataAt)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(imageBytes))
	return file.Name()
}
