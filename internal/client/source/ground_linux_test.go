package source

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// On a share, only their change times show that folders have been exchanged.
func TestR17_FilesOnAShareAreDoubtedUnderFoldersThatMayHaveBeenExchanged(t *testing.T) {
	dir := t.TempDir()
	for _, folder := range []string{"a/b/c", "quiet"} {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, folder), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, folder, "f"), nil, 0o644))
	}
	var earlier *api.Coverage
	since := time.Now().Add(3 * longestWrite)
	displaced := func(on volume, ignoreInode bool, stirred map[string]bool) (paths []string) {
		d, err := OpenDisk([]string{dir}, Filter{})
		require.NoError(t, err)
		defer d.Close()
		d.IgnoreInode, d.TrustShareTimes = ignoreInode, true
		d.volumes.Store(d.places[""].node.Device, on)
		r := d.Review()
		r.Follow(earlier, since)
		require.NoError(t, Walk(t.Context(), d, func(n *Node) error {
			if stirred[n.Path] {
				n.ChangeTime = since
			}
			if r.Place(n, nil); n.Kind == tree.File && !n.Unchanged(&n.Entry) {
				paths = append(paths, n.Path)
			}
			return nil
		}))
		earlier = r.coverage(nil, 1000)
		return paths
	}
	share, all, renamed := volume{changeTime: kept}, []string{"a/b/c/f", "quiet/f"}, map[string]bool{"a": true, "a/b": true}
	require.Equal(t, all, displaced(share, true, nil), "nothing is known of the earlier backup's volumes")
	require.Empty(t, displaced(share, true, nil))
	require.Empty(t, displaced(share, true, map[string]bool{"a": true, "a/b/c": true}))
	require.Equal(t, all[:1], displaced(share, true, renamed))
	require.Empty(t, displaced(share, false, renamed), "its inode numbers tell")
	require.Equal(t, all, displaced(volume{}, false, nil), "it is another volume")
	require.Equal(t, all[:1], displaced(volume{}, false, renamed))
	require.Equal(t, all, displaced(share, false, nil), "it is the first again")
	since = time.Now()
	require.Equal(t, all, displaced(share, true, nil), "the named folder may have been exchanged")
}
