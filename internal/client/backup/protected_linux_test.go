package backup

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestABackupSavesFlagsAndTheNextKeepsThem(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"empty": "", "log": "1", "plain": "2", "sealed/f": "3"})
	const protect = `cd "$0"; chattr "$1"aA log; chattr "$1"i empty sealed`
	t.Cleanup(func() { _ = exec.Command("sh", "-c", protect, dir, "-").Run() })
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", protect, dir, "+").CombinedOutput(); err != nil {
		t.Skipf("this needs root, and a volume with such flags: %s", output)
	}
	for range 2 {
		require.Empty(t, g.paths(source.Filter{}, nil, dir))
		entries := g.entries()
		for path, flags := range map[string]string{"empty": "schg", "log": "noatime,sappnd", "sealed": "schg"} {
			require.Contains(t, entries[path].Xattrs, tree.Xattr{Name: tree.FileFlags, Value: flags})
		}
		require.False(t, slices.ContainsFunc(entries["plain"].Xattrs, tree.Xattr.IsReserved))
	}
	require.Equal(t, "1", g.files()["log"])
}
