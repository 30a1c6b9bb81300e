package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func mapAt(version uint64, eastIncarnation uint32) *site.Map {
	return &site.Map{
		Version: version, ClusterId: []byte("ours"), Cells: []*site.Cell{{}},
		Sites: []*site.SiteInfo{{Name: "east", Incarnation: eastIncarnation}, {Name: "west"}},
	}
}

func TestR8_NoMapBringsBackAReplacedSite(t *testing.T) {
	require.True(t, supersedes(mapAt(2, 0), mapAt(1, 0)))
	require.False(t, supersedes(mapAt(1, 0), mapAt(2, 0)))
	require.False(t, supersedes(mapAt(9, 0), mapAt(2, 1)))
	require.True(t, supersedes(mapAt(2, 1), mapAt(9, 0)))
	foreign := mapAt(9, 1)
	foreign.ClusterId = []byte("theirs")
	require.False(t, supersedes(foreign, mapAt(1, 0)))
	require.False(t, supersedes(nil, mapAt(1, 0)))
}

func TestR8_TheNewestMapIsRememberedUnlessDamaged(t *testing.T) {
	kept := cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
	incarnation := func() uint32 {
		c, err := New(nil, mapAt(1, 0), kept, "")
		require.NoError(t, err)
		return c.Map().Sites[0].Incarnation
	}
	saveMap(kept, mapAt(2, 1))
	require.EqualValues(t, 1, incarnation())
	value := kept.Get(MapKey(mapAt(1, 0)))
	value[len(value)-1]++
	kept.Put(MapKey(mapAt(1, 0)), value)
	require.EqualValues(t, 0, incarnation())
}
