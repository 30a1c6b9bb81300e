package source

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAllocatedZerosAreDataAndHolesAreNot(t *testing.T) {
	const mib = 1 << 20
	file, err := os.Create(t.TempDir() + "/image")
	require.NoError(t, err)
	defer file.Close()
	h := handle(file.Fd())
	var volume unix.Statfs_t
	require.NoError(t, unix.Fstatfs(int(h), &volume))
	if volume.Type != unix.EXT4_SUPER_MAGIC && volume.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this volume may not tell what it has set aside")
	}
	require.NoError(t, file.Truncate(16*mib))
	require.NoError(t, unix.Fallocate(int(h), 0, 4*mib, 8*mib))
	_, err = file.WriteAt(make([]byte, mib), 6*mib)
	require.NoError(t, err)

	var data int64
	for offset := int64(0); offset < 16*mib; {
		start, end, err := h.Data(offset, 16*mib)
		require.NoError(t, err)
		require.True(t, start == end || start >= 4*mib && end <= 12*mib, "%d to %d", start, end)
		data, offset = data+end-start, end
	}
	require.EqualValues(t, 8*mib, data)

	start, end, err := h.Data(0, 16*mib)
	require.NoError(t, err)
	require.Equal(t, data, end-start, "I10: it is one stretch, whatever is written or cached")
}
