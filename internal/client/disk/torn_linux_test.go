package disk

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const tornBytes = 1 << 20

// readers read all of a path as a backup does, and return the check that follows.
var readers = map[string]func(t *testing.T, path string) (held func() bool){
	"image": func(t *testing.T, path string) func() bool {
		image, err := Open(t.Context(), path, "")
		require.NoError(t, err)
		t.Cleanup(func() { _ = image.Close() })
		_, err = image.ReadAt(make([]byte, tornBytes), 0)
		require.NoError(t, err)
		return func() bool { return image.Unchanged() == nil }
	},
	"standard input": func(t *testing.T, path string) func() bool {
		file, err := os.Open(path)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		_, err = file.Seek(100, io.SeekStart)
		require.NoError(t, err)
		stream, held, err := Watch(t.Context(), file)
		require.NoError(t, err)
		read, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Len(t, read, tornBytes-100)
		return held
	},
}

func newFileIn(t *testing.T, folder string) *os.File {
	file, err := os.CreateTemp(folder, "lockvault-test-")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _, _ = file.Close(), os.Remove(file.Name()) })
	_, err = file.Write(make([]byte, tornBytes))
	require.NoError(t, err)
	return file
}

// On tmpfs, only a page's first write through a map can move the file's times.
func TestI6_AWriteThroughAMapFailsAnImageAndAStream(t *testing.T) {
	file := newFileIn(t, "/dev/shm")
	mapped, err := unix.Mmap(int(file.Fd()), 0, tornBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { _ = unix.Munmap(mapped) }()
	mapped[5000]++
	for name, read := range readers {
		require.True(t, read(t, file.Name())(), name)
		held := read(t, file.Name())
		mapped[5000]++
		require.False(t, held(), name)
	}
}

func TestI6_AWriteThatADevicesCountersMissFailsAnImageAndAStream(t *testing.T) {
	backing := newFileIn(t, t.TempDir())
	output, err := exec.Command("losetup", "--find", "--show", backing.Name()).Output()
	if err != nil {
		t.Skip("this needs root and loop devices")
	}
	device := strings.TrimSpace(string(output))
	t.Cleanup(func() { _ = exec.Command("losetup", "--detach", device).Run() })
	for name, read := range readers {
		require.True(t, read(t, device)(), name)
		held := read(t, device)
		_, err := backing.WriteAt([]byte(name), 5000)
		require.NoError(t, err)
		require.False(t, held(), name)
	}
}
