package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestNodesShareTheirHostsCores(t *testing.T) {
	for _, want := range []struct{ nodes, hosts, cores, catalog, other int }{
		{nodes: 16, hosts: 16, cores: 8, catalog: 8, other: 8},
		{nodes: 16, hosts: 1, cores: 32, catalog: 8, other: 8},
		{nodes: 800, hosts: 1, cores: 32, catalog: 8, other: 1},
		{nodes: 800, hosts: 32, cores: 8, catalog: 8, other: 2},
	} {
		m := &site.Map{}
		for i := range want.nodes {
			m.Nodes = append(m.Nodes, &site.Node{Id: uint32(i + 1), Site: uint32(i % 2), Cell: uint32(i / 16), Address: fmt.Sprintf("h%d:%d", i%want.hosts, i)})
		}
		m.FoundCells(want.nodes / 16)
		require.Equal(t, want.catalog, threadsFor(want.cores, m, m.Nodes[0]), "%+v", want)
		require.Equal(t, want.other, threadsFor(want.cores, m, m.Nodes[want.nodes-1]), "%+v", want)
	}
}
