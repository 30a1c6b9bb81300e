package remote

import (
	"fmt"
	"slices"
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

// replaced returns a later map, in which a site's cell 0 is two new nodes.
func replaced(m *site.Map, at uint32) *site.Map {
	next, first := m.CloneVT(), uint32(m.NextNode())
	next.Version++
	next.Nodes = slices.DeleteFunc(next.Nodes, func(n *site.Node) bool { return n.Site == at })
	for _, id := range []uint32{first, first + 1} {
		next.Nodes = append(next.Nodes, &site.Node{Id: id, Site: at, Address: fmt.Sprintf("site%d:%d", at, id)})
	}
	return next
}

func TestF370_AClientFollowsEveryReplacementButARivals(t *testing.T) {
	first := replaced(replaced(mapAt(1, 0), 0), 1)
	for at := range uint32(2) {
		history := []*site.Map{first}
		for _, lost := range []uint32{at, 1 - at, 1 - at, at} {
			history = append(history, replaced(history[len(history)-1], lost))
		}
		for i, known := range history {
			edited := known.CloneVT()
			for _, n := range edited.Nodes {
				n.Address = "proxy-" + n.Address
			}
			for j, m := range history {
				require.Equal(t, j > i, supersedes(m, known), "from %d to %d", i, j)
				require.Equal(t, j > i, supersedes(m, edited), "from %d, edited, to %d", i, j)
				require.False(t, site.AreTwoClusters(m, known) || site.AreTwoClusters(m, edited))
			}
		}

		own, rival := history[1], replaced(first, 1-at)
		rival.Version += 9
		kept := cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
		saveMap(kept, rival) // as on a machine that has been enrolled anew
		c, err := New(nil, own, kept, "")
		require.NoError(t, err)
		require.Same(t, own, c.Map())
		c.Learn(rival)
		require.Same(t, own, c.Map())
		c.Learn(history[2])
		require.Same(t, history[2], c.Map())
	}
}
