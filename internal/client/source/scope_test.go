package source

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestWhatANamedPathLeftOutIsSparedHoweverShortTheRecord(t *testing.T) {
	top := t.TempDir()
	named := []string{top}
	for i := range 20 {
		named = append(named, filepath.Join(top, "disk", fmt.Sprint("department-", 10+i)))
		require.NoError(t, os.MkdirAll(named[i+1], 0o755))
	}
	d, err := OpenDisk(named, Filter{})
	require.NoError(t, err)
	defer d.Close()
	for room, prunes := range map[int]bool{1000: true, 480: true, 100: false} {
		r, skipped := d.Review(), []string{"disk"}
		for i := range 19 {
			skipped = append(skipped, fmt.Sprint("disk/department-", 10+i, "/deep/cache"))
		}
		for _, path := range skipped {
			r.leftOut.add(path)
		}
		manifest := &api.Manifest{Coverage: r.coverage(nil, room)}
		require.LessOrEqual(t, manifest.Coverage.SizeVT(), room)
		for _, path := range named {
			manifest.Paths = append(manifest.Paths, []byte(path))
		}
		scope := ScopeOf(manifest)
		for _, path := range skipped {
			require.True(t, scope.Spares(path+"/file", false), "%s in %d bytes", path, room)
		}
		require.Equal(t, !prunes, scope.Spares("disk/department-29/new", false), room)
		require.Equal(t, !prunes, scope.Doubts("disk/department-29/new", false), room)
		require.Equal(t, !prunes, scope.Doubts("new", false), room)
	}
}
