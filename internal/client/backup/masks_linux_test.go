package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestTheClientsCacheDoesNotMakeAMaskReal(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	mountMemory(t, dir+"/home")
	isMarked := func() bool {
		require.Empty(t, g.paths(source.Filter{}, func(_ *Job, disk *source.Disk) {
			disk.IgnoreCache(dir + "/home/backup/cache")
			writeFiles(t, dir, map[string]string{"home/backup/cache/3d/value": "1"})
		}, dir+"/home"))
		return g.entries()[""].ChangeTime.Equal(tree.MountPoint)
	}
	require.True(t, isMarked())
	writeFiles(t, dir, map[string]string{"home/backup/own": "1"})
	require.False(t, isMarked())
}
