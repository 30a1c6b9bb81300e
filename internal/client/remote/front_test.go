package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestBackupsMeetAtTheFrontsThatWereLastHeardOf(t *testing.T) {
	m, kept := mapAt(1, 0), cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
	m.Nodes = []*site.Node{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}
	client := func() *Cluster {
		c, err := New(nil, m, kept, "east")
		require.NoError(t, err)
		c.spread = 2
		return c
	}
	first := func(lane int) int { return int(client().Anywhere(0).Together("a").Lane(lane).candidates(m)[0].Id) }
	require.Equal(t, 3, first(0))

	m.Cells = make([]*site.Cell, 50)
	require.Equal(t, 1, first(0))
	require.Equal(t, 4, first(1))
	client().Anywhere(1).NoteFronts(4)
	require.Equal(t, 1, first(0), "that was another cell")
	client().Anywhere(0).NoteFronts(3)
	require.Equal(t, 3, first(0))
	client().Anywhere(0).NoteFronts(manyFronts)
	require.Equal(t, 4, first(0), "the first node is left out")
	client().Anywhere(0).NoteFronts(1)
	client().NoteSize("b", true)
	require.Equal(t, 1, first(0))
	client().NoteSize("a", true)
	require.Equal(t, 3, first(0))

	m.Cells = m.Cells[:1]
	client().Anywhere(0).NoteFronts(2)
	client().NoteSize("a", false)
	require.Equal(t, 1, first(0))

	c := client()
	c.shunNode(m.Nodes[0])
	require.EqualValues(t, 2, c.Anywhere(0).Together("a").candidates(m)[0].Id, "all clients pick the same stand-in")
}
