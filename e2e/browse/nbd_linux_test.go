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

func TestQEMUAndLibnbdReadAnImageUntilItIsErased(t *testing.T) {
	needtest.Programs(t, "qemu-img", "nbdcopy", "nbdinfo")
	t.Parallel()
	c := e2e.StartCluster(t)
	source := t.TempDir()
	image := makeImage(t, source)
	id := c.Backup(source, "vm").ID
	short, err := os.MkdirTemp("", "nbd") // a socket's path has a low limit
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(short) })
	socket := filepath.Join(short, "socket")
	uri := "nbd+unix:///?socket=" + socket

	c.Fails(2, "nbd", id, "disk.img")
	c.Fails(4, "nbd", id, "missing", "--socket", socket)
	c.Fails(1, "nbd", id, "disk.img", "--socket", image)
	killed := serve(t, c.User, socket, "nbd", id, "disk.img", "--socket", socket)
	c.Fails(1, "nbd", id, "disk.img", "--socket", socket)
	killed.signal(t, syscall.SIGKILL)
	require.Error(t, killed.Wait())

	s := serve(t, c.User, socket, "nbd", "latest", "disk.img", "--source", "vm", "--socket", socket, "--site", "west")
	info, err := os.Stat(socket)
	require.NoError(t, err)
	require.Zero(t, info.Mode().Perm()&0o077)
	run(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
	copied := filepath.Join(t.TempDir(), "copy")
	run(t, "nbdcopy", uri, copied)
	run(t, "cmp", image, copied)
	run(t, "nbdinfo", "--is", "read-only", uri)
	type extent struct{ Offset, Length, Type int }
	var extents []extent
	require.NoError(t, json.Unmarshal([]byte(run(t, "nbdinfo", "--map", "--json", uri)), &extents))
	const hole, dataEnd = 3, imageDataAt + imageDataBytes
	require.Equal(t, []extent{{0, imageDataAt, hole}, {imageDataAt, imageDataBytes, 0}, {dataEnd, imageBytes - dataEnd, hole}}, extents)

	c.OK("erase", id, "--yes")
	output, err := exec.CommandContext(t.Context(), "nbdcopy", "--no-extents", uri, copied).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "Input/output error")
	s.signal(t, syscall.SIGINT)
	require.NoError(t, s.Wait())
	require.NoFileExists(t, socket)
}
