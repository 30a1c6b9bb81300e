package source

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/client/source/fssnap"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// readAll returns a folder's nodes by their paths, as a backup would save them.
func readAll(t *testing.T, folder string, olderFormat bool) map[string]Node {
	disk, err := OpenDisk([]string{folder}, Filter{})
	require.NoError(t, err)
	defer disk.Close()
	nodes, review := map[string]Node{}, disk.Review()
	if olderFormat {
		review.KeepToOlderFormat()
	}
	require.NoError(t, Walk(t.Context(), disk, func(n *Node) error {
		if n.Kind == tree.File {
			file, err := disk.Reopen(n)
			require.NoError(t, err)
			file.Close()
		}
		review.Fit(n)
		require.NoError(t, n.Err)
		nodes[n.Path] = *n
		return nil
	}))
	return nodes
}

func TestOnWindowsNewMetadataWaitsForItsFormatLevel(t *testing.T) {
	folder := needtest.TempDir(t)
	path := filepath.Join(folder, "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, winfile.SetAttributes(path, "hidden"))
	now := readAll(t, folder, false)["file"].Xattrs
	require.Len(t, now, 2)
	require.Equal(t, tree.Xattr{Name: tree.WindowsAttributes, Value: "hidden"}, now[0])
	require.Equal(t, tree.WindowsSecurity, now[1].Name)
	for _, n := range readAll(t, folder, true) {
		require.NoError(t, n.XattrErr)
		require.False(t, slices.ContainsFunc(n.Xattrs, tree.Xattr.IsOfWindows))
		for _, x := range n.Xattrs {
			require.Equal(t, tree.WindowsACL, x.Name)
			require.Regexp(t, `^D:`, x.Value)
		}
	}
}

func TestOnWindowsAJunctionIsSavedAndNotFollowed(t *testing.T) {
	needtest.RealWindows(t)
	folder, elsewhere := needtest.TempDir(t), needtest.TempDir(t)
	require.NoError(t, os.WriteFile(filepath.Join(elsewhere, "file"), nil, 0o600))
	require.NoError(t, winfile.MakeLink(filepath.Join(folder, "way"), elsewhere, winfile.Junction))
	nodes := readAll(t, folder, false)
	require.Len(t, nodes, 2)
	require.Equal(t, elsewhere, nodes["way"].Target)
	require.Contains(t, nodes["way"].Xattrs, tree.Xattr{Name: tree.WindowsLink, Value: winfile.Junction})

	top, err := openNamed(folder, true)
	require.NoError(t, err)
	defer top.Close()
	_, err = top.open("way/file", new(Node), true)
	require.ErrorIs(t, err, errReplaced)
}

func TestOnWindowsAStreamIsSavedOrNamed(t *testing.T) {
	needtest.RealWindows(t)
	folder := needtest.TempDir(t)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "file:small"), []byte("note"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "file:large"), make([]byte, tree.MaxXattrBytes), 0o600))
	file := readAll(t, folder, false)["file"]
	require.Contains(t, file.Xattrs, tree.Xattr{Name: "user.small", Value: "note"})
	require.ErrorContains(t, file.XattrErr, "large")
}

func TestOnWindowsAShadowCopyIsJudgedAsItsVolume(t *testing.T) {
	needtest.RealWindows(t)
	folder := needtest.TempDir(t)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "file"), []byte("content"), 0o600))
	for _, path := range []string{folder, filepath.VolumeName(folder) + `\`} {
		shadow, err := fssnap.Take(path, false, func(err error) { t.Error(err) })
		require.NoError(t, err)
		defer func() { require.NoError(t, shadow.Remove()) }()
		disk, err := OpenSnapshot(shadow.Path, path, Filter{})
		require.NoError(t, err)
		defer disk.Close()
		root, err := disk.Root()
		require.NoError(t, err)
		listing, err := disk.List(&root)
		require.NoError(t, err)
		require.Positive(t, listing.Len())
		listing.Close()
		var f footing
		live, opened := disk.openGround(&root, &f)
		require.True(t, opened)
		defer live.Close()
		require.NotZero(t, f.liveDevice)
		require.True(t, f.volume.local)
		require.NotZero(t, disk.historyOf(live).GetPosition())
	}
}

func TestOnWindowsTheTopOfADriveIsNotItsWorkingFolder(t *testing.T) {
	folder := needtest.TempDir(t)
	t.Chdir(folder)
	drive := filepath.VolumeName(folder)
	require.Equal(t, drive, realPathOf(drive+`\`))
	var top, found Node
	require.NoError(t, statNamed(drive+`\`, &top))
	require.NoError(t, statNamed(drive, &found))
	require.Equal(t, top.Inode, found.Inode)
}

func TestOnWindowsANamedPathIsSpelledAsTheDiskHasIt(t *testing.T) {
	folder, err := winfile.Resolve(needtest.TempDir(t))
	require.NoError(t, err)
	for _, typed := range []string{strings.ToLower(folder), strings.ToUpper(folder)} {
		disk, err := OpenDisk([]string{typed}, Filter{})
		require.NoError(t, err)
		require.Equal(t, []string{folder}, disk.Named())
		disk.Close()
	}
}
