package cases

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestARedactedCopyNamesNoPathInItsCoverage(t *testing.T) {
	for _, path := range []string{"ana", "/srv/ana"} {
		manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{
			Exclude: [][]byte{[]byte("ana*.tmp")}, LeftOut: [][]byte{[]byte("ana/socket")},
			Mounts: []*api.Mount{{Point: []byte("/srv")}, {Point: []byte("/srv/ana/scans")}},
		}}
		forget(manifest, []string{path})
		raw, err := manifest.MarshalVT()
		require.NoError(t, err)
		require.NotContains(t, string(raw), "ana")
		require.True(t, manifest.Coverage.Partial)
		require.Len(t, manifest.Coverage.Mounts, 1)
	}
}

func TestARedactedCopyNamesNoPathAmongItsSymlinks(t *testing.T) {
	link := func(path, target string, followed bool) *api.Symlink {
		return &api.Symlink{Path: []byte(path), Target: []byte(target), Followed: followed}
	}
	current := link("/srv/current", "/data", true)
	manifest := &api.Manifest{Paths: [][]byte{[]byte("/srv/current"), []byte("/srv/current/9")}, Coverage: &api.Coverage{Symlinks: &api.Symlinks{
		Links: []*api.Symlink{current, link("/srv/current/9", "/data/ana", true), link("/data/9", "/data/ana", false)},
		More:  true, MoreUnder: []byte("/data/ana/scans"),
	}}}
	forget(manifest, []string{"/data/ana", "/srv/current/9"})
	require.Equal(t, &api.Symlinks{Links: []*api.Symlink{current}, More: true, MoreUnder: []byte("/data")}, manifest.Coverage.Symlinks)
}
