package remote

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestSmallBackupsMeetAtTheEntryNodes(t *testing.T) {
	m, kept := mapAt(1, 0), cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}
	m.Nodes = nil
	for id := range uint32(8) {
		m.Nodes = append(m.Nodes, &site.Node{Id: id + 1, Address: fmt.Sprintf("host-%d:1", id)})
	}
	c, err := New(nil, m, kept, "east")
	require.NoError(t, err)
	starts := func(lane int) map[uint32]bool {
		seen := map[uint32]bool{}
		for c.spread = 0; c.spread < 24; c.spread++ {
			seen[c.Anywhere(0).Together("a").Lane(lane).candidates(m)[0].Id] = true
		}
		return seen
	}
	require.Len(t, starts(0), entryNodes)
	require.NotContains(t, starts(0), uint32(1), "the first node tends to lead")
	require.Len(t, starts(1), len(m.Nodes))
	c.NoteSize("b", true)
	require.Len(t, starts(0), entryNodes)
	c.NoteSize("a", true)
	require.Len(t, starts(0), len(m.Nodes))
	c.NoteSize("a", false)
	require.Len(t, starts(0), entryNodes)
	for _, n := range m.Nodes {
		n.Address = fmt.Sprint("host:", n.Id)
	}
	require.Len(t, starts(0), 1)

	c.spread = 0
	c.noteFailure(m.Nodes[1])
	require.EqualValues(t, 3, c.Anywhere(0).Together("a").candidates(m)[0].Id, "all clients pick the same stand-in")
}
