package index

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestNoOwnerAmongAThousandNodesHasTwiceTheMeanShare(t *testing.T) {
	const cells, members = 50, 10
	m := &site.Map{}
	for range cells {
		m.Cells = append(m.Cells, &site.Cell{})
	}
	for i := range uint32(vault.Sites * cells * members) {
		m.Nodes = append(m.Nodes, &site.Node{Id: i + 1, Site: i / (cells * members), Cell: i / members % cells})
	}
	l, owned := newLayout(m, m.Nodes[0], false), map[vault.NodeID]int{}
	for p := range partition(partitions) {
		owned[l.owner(0, p)]++
		owned[l.owner(1, p)]++
	}
	most := slices.Max(slices.Collect(maps.Values(owned)))
	t.Log("the fullest node owns", most)
	require.Len(t, owned, len(m.Nodes))
	require.Less(t, most, 2*partitions/(cells*members))
}
