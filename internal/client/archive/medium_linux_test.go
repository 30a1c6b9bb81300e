package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// fromDisk returns how many bytes a function has had the kernel fetch from block devices.
func fromDisk(t *testing.T, run func()) int64 {
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	run()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	return (after.Inblock - before.Inblock) * 512
}

func TestAR6_VerifyReadsTheMediumAndNotMemory(t *testing.T) {
	recipient, key := newKeys(t)
	written, copied := t.TempDir(), t.TempDir()
	require.NoError(t, newCluster(t, 1).write(t, written, recipient))
	probe, err := os.Open(filepath.Join(written, dataName(0)))
	require.NoError(t, err)
	defer probe.Close()
	require.NoError(t, unix.Fadvise(int(probe.Fd()), 0, 0, unix.FADV_DONTNEED))
	if fromDisk(t, func() { read(t, written, dataName(0)) }) < testFileBytes {
		t.Skip("the temporary folder is not on a block device whose reads are counted")
	}
	require.NoError(t, os.CopyFS(copied, os.DirFS(written))) // which syncs nothing

	for _, dir := range []string{written, copied} {
		r, err := Open(dir, key)
		require.NoError(t, err)
		for range 2 {
			var found *Findings
			fetched := fromDisk(t, func() { found, err = r.Verify(t.Context(), nil) })
			require.NoError(t, err)
			require.Empty(t, found.Problems)
			require.GreaterOrEqual(t, fetched, int64(found.Bytes))
		}
		r.Close()
	}
}
