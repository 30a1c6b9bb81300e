package disk

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestF9_ADiskThatWasWrittenPastTheCacheIsNotBlank(t *testing.T) {
	const size = 1 << 20
	file, err := os.Create(t.TempDir() + "/disk")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Truncate(size))
	name, err := exec.Command("losetup", "--find", "--show", file.Name()).Output()
	if err != nil {
		t.Skip("no loop device:", err)
	}
	loop := strings.TrimSpace(string(name))
	t.Cleanup(func() { require.NoError(t, exec.Command("losetup", "--detach", loop).Run()) })
	holder, err := os.Open(loop) // the cache lasts while the device is open
	require.NoError(t, err)
	defer holder.Close()
	blank, err := IsBlank(t.Context(), holder, 0, size)
	require.NoError(t, err)
	require.True(t, blank)

	_, err = file.WriteAt([]byte("another machine's"), size/2)
	require.NoError(t, err)
	target, err := openDeviceForWriting(loop)
	require.NoError(t, err)
	defer target.Close()
	blank, err = IsBlank(t.Context(), target, 0, size)
	require.NoError(t, err)
	require.False(t, blank)
}
