package backups

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_I4a_AReceivedSnapshotHidesASubvolume(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m; echo 1 >srv/file; btrfs subvolume create srv/db; echo 2 >srv/db/data
		btrfs subvolume snapshot -r srv snap; mkdir copies; btrfs send -f sent snap; btrfs receive -f sent copies`)
	received := m.Run(append(m.backup("m/copies/snap"), m.asSrv())...)
	require.Contains(t, []int{0, 7}, received.Code, received.Stderr)

	original := m.Run(append(m.backup("m/snap"), m.asSrv())...)
	require.Equal(t, 7, original.Code, original.Stderr)
	require.Contains(t, original.Stderr, "/srv/db")
	knowntest.Expect(t, received.Code == 7 && strings.Contains(received.Stderr, "/srv/db"),
		"a backup names the subvolumes that its snapshot lacks, and exits 7")
}

func TestKnownBug_I6a_AFileOnACommandsInputIsSavedCutShort(t *testing.T) {
	t.Parallel()
	const half = 64 << 10
	c, path, whole := e2e.StartCluster(t), t.TempDir()+"/dump", e2e.RandomBytes(1, 2*half)
	e2e.WriteFile(t, path, whole)
	// The filter is given the file's path, so that it can cut the file between two of its reads.
	saveThrough := func(filter string) (code int) {
		dump, err := os.Open(path)
		require.NoError(t, err)
		defer dump.Close()
		backup := c.Command("backup", "--source", "db", "--stdin-name", "dump", "--", "sh", "-c", filter, path)
		backup.Stdin = dump
		said, err := backup.CombinedOutput()
		code = backup.ProcessState.ExitCode()
		require.Contains(t, []int{0, 1}, code, "%v: %s", err, said)
		return code
	}
	require.Zero(t, saveThrough(`head -c 64K; cat`))

	refused, want := saveThrough(`head -c 64K; : >"$0"; cat`) == 1, half
	if refused {
		want = len(whole)
	}
	require.Len(t, c.OK("cat", "latest", "dump", "--source", "db"), want)
	knowntest.Expect(t, refused, "a backup fails if the file on standard input is cut short while it is read")
}
