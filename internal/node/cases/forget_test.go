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
