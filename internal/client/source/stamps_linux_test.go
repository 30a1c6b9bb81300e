package source

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestR17_StampsProveNothingWithoutAChangeTimeOrSoonAfterARemoteWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	h, err := openNamed(path, false)
	require.NoError(t, err)
	defer h.Close()
	now, old := time.Now(), time.Now().Add(-2*longestWrite)
	for name, c := range map[string]struct {
		on                  volume
		modified, changed   time.Time
		ignoreInode, proves bool
	}{
		"FAT":                       {on: volume{changeTime: notKept}, modified: old.Add(-time.Hour), changed: old},
		"FAT, with --ignore-inode":  {on: volume{changeTime: notKept}, modified: old, changed: old, ignoreInode: true},
		"FUSE, one time for both":   {modified: old, changed: old},
		"FUSE, a time for each":     {modified: old.Add(-time.Hour), changed: old, proves: true},
		"a share, changed lately":   {on: volume{changeTime: kept}, modified: now, changed: now},
		"a share, changed long ago": {on: volume{changeTime: kept}, modified: old, changed: old, proves: true},
	} {
		d, n := &Disk{IgnoreInode: c.ignoreInode}, new(Node)
		d.volumes.Store(n.Device, c.on)
		n.ModTime, n.ChangeTime = c.modified, c.changed
		d.prepare(h, n)
		require.Equal(t, !c.proves, n.Unstamped, name)
	}
}
