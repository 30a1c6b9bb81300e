package remote

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/api"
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
	require.Len(t, starts(0), site.LeastEntries)
	require.NotContains(t, starts(0), uint32(1), "the first node tends to lead")
	require.Len(t, starts(1), len(m.Nodes))
	c.NoteSize("b", true)
	require.Len(t, starts(0), site.LeastEntries)
	c.NoteSize("a", true)
	require.Len(t, starts(0), len(m.Nodes))
	c.NoteSize("a", false)
	require.Len(t, starts(0), site.LeastEntries)
	for _, n := range m.Nodes {
		n.Address = fmt.Sprint("host:", n.Id)
	}
	require.Len(t, starts(0), 1)

	c.spread = 0
	c.noteFailure(m.Nodes[1])
	require.EqualValues(t, 6, c.Anywhere(0).Together("a").candidates(m)[0].Id, "all clients pick the same stand-in")
}

func TestASourcesEntryNodesFollowTheirLoad(t *testing.T) {
	m := mapAt(1, 0)
	m.Nodes = nil
	for id := range uint32(8) {
		m.Nodes = append(m.Nodes, &site.Node{Id: id + 1, Address: fmt.Sprintf("host-%d:1", id)})
	}
	c, err := New(nil, m, cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes}, "east")
	require.NoError(t, err)
	now := time.Now()
	after := func(days int, load api.EntryLoad) int {
		for range days {
			now = now.Add(24 * time.Hour)
			c.NoteLoad("a", load, now)
		}
		seen := map[uint32]bool{}
		for c.spread = 0; c.spread < 24; c.spread++ {
			seen[c.Anywhere(0).Together("a").candidates(m)[0].Id] = true
		}
		return len(seen)
	}
	require.Equal(t, 4, after(7, api.EntryLoad_ENTRY_ROOMY))
	require.Equal(t, 4, after(1, api.EntryLoad_ENTRY_FAIR))
	require.Equal(t, 4, after(7, api.EntryLoad_ENTRY_ROOMY), "a weekly peak keeps its nodes")
	require.Equal(t, 3, after(2, api.EntryLoad_ENTRY_ROOMY))
	require.Equal(t, 1, after(60, api.EntryLoad_ENTRY_ROOMY))
	require.Equal(t, 2, after(1, api.EntryLoad_ENTRY_CROWDED))
	require.Equal(t, 7, after(5, api.EntryLoad_ENTRY_CROWDED))
}
