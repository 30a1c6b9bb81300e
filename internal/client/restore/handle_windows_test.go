package restore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestOnWindowsANameMeansOnlyItself(t *testing.T) {
	for _, name := range []string{"", "..", `a\b`, "a:b", "C:", "a*", "a\n", "a.", "a ", "nul", "COM1", "\xff"} {
		require.False(t, isWindowsName(name), "%q", name)
	}
	for _, name := range []string{"a", ".a", " a", "Müller", "null", "\xed\xa0\x80"} { // the last is half a surrogate pair
		require.True(t, isWindowsName(name), "%q", name)
	}
}

func TestOnWindowsAJunctionIsRestoredAndNotFollowed(t *testing.T) {
	needtest.RealWindows(t)
	elsewhere := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(elsewhere, "file"), nil, 0o600))
	top, _, err := openPath(t.TempDir())
	require.NoError(t, err)
	junction := &tree.Entry{Kind: tree.Symlink, Target: elsewhere, Xattrs: []tree.Xattr{{Name: tree.WindowsLink, Value: winfile.Junction}}}
	require.NoError(t, top.createSpecial("way", junction))
	require.FileExists(t, filepath.Join(top.path, "way", "file"))
	require.Equal(t, elsewhere, top.readLink("way"))
	_, err = top.openFolder("way")
	require.Error(t, err)
	require.NoError(t, removeAll(top, "way"))
	require.FileExists(t, filepath.Join(elsewhere, "file"))
}

func TestOnWindowsAStreamIsRestoredAndLeavesTheTime(t *testing.T) {
	needtest.RealWindows(t)
	top, _, err := openPath(t.TempDir())
	require.NoError(t, err)
	file, err := top.createFile("file", false)
	require.NoError(t, err)
	made, modified, stream := target{top, "file", file}, time.Unix(1e9, 0), tree.Xattr{Name: "user.note", Value: "text"}
	require.NoError(t, file.writeAt([]byte("content"), 0))
	require.NoError(t, made.setModTime(modified))
	require.NoError(t, made.setXattr(stream))
	require.NoError(t, file.close())
	found, err := top.stat("file")
	require.NoError(t, err)
	require.True(t, modified.Equal(found.modified))
	require.True(t, made.hasXattr(stream))
	require.NoError(t, file.removeXattrs(func(string) bool { return true }))
	require.False(t, made.hasXattr(stream))
	require.FileExists(t, filepath.Join(top.path, "file"))
}
