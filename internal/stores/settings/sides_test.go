package settings

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The nodes of twoCells. Each cell has one.
const eastZero, eastOne, westZero, westOne = 1, 2, 3, 4

func twoCells() *site.Map {
	m := foundingMap()
	m.Cells, m.Nodes = []*site.Cell{{}, {}}, nil
	for i := range uint32(4) {
		m.Nodes = append(m.Nodes, &site.Node{Id: i + 1, Site: i / 2, Cell: i % 2, Address: fmt.Sprint("a:", i)})
	}
	return m
}

func addNode(at uint32, host string) func(*site.Map) {
	return func(m *site.Map) {
		id := uint32(m.NextNode())
		m.Nodes = append(m.Nodes, &site.Node{Id: id, Site: at, Address: fmt.Sprint(host, ":", id)})
	}
}

func replaceZero(at uint32, host string, claimed bool) func(*site.Map) {
	return func(m *site.Map) {
		old := m.Members(vault.Site(at), 0)[0]
		addNode(at, host)(m)
		m.Nodes = slices.DeleteFunc(m.Nodes, func(n *site.Node) bool { return n.Id == old.Id })
		m.Sites[at].Replaced = []*site.Node{{Id: old.Id, Address: old.Address, Claimed: claimed}}
	}
}

func TestKE3_NothingThatASecondClusterDoesWinsItACell(t *testing.T) {
	for name, later := range map[string]func(*site.Map){
		"nothing":               func(*site.Map) {},
		"more nodes":            addNode(0, "b"),
		"a policy":              keep("harsh", 1),
		"another cell 0":        replaceZero(1, "b", false),
		"a tiebreaker and turn": replaceZero(0, "b", true),
	} {
		first := changed(twoCells(), 1, replaceZero(1, "a", false))
		second := changed(changed(twoCells(), 2, replaceZero(0, "b", false)), 2, later)
		for _, self := range first.Nodes {
			for _, sender := range []vault.NodeID{0, eastZero, westZero, 5, 6} {
				require.ErrorIs(t, checkSide(first, second, self, sender), errSplit, name)
				require.ErrorIs(t, checkSide(second, first, self, sender), errSplit, name)
			}
		}

		// The halves of a divided cell agree, and on a map that has nothing of the other.
		require.NotEqual(t, prevails(first, second), prevails(second, first), name)
		if prevails(second, first) {
			first, second = second, first
		}
		require.ErrorIs(t, checkSide(first, second, first.Node(westOne), eastOne), errSplit, name)
		require.NoError(t, checkSide(second, first, second.Node(eastOne), westOne), name)
		m := meet(second, first)
		require.True(t, proto.Equal(m, meet(first, second)), name)
		require.Greater(t, m.Version, second.Version, name)
		require.True(t, proto.Equal(shapeOf(first), shapeOf(m)) && samePolicies(first, m), name)
		require.Same(t, m, meet(m, second), name)
		require.Same(t, m, meet(m, first), name)
	}
}

func TestKE3_ADividedCellGoesToTheSideThatHadTheTurn(t *testing.T) {
	for at := range uint32(vault.Sites) {
		honest := changed(twoCells(), 1, replaceZero(at, "a", true))
		overriding := changed(twoCells(), 2, replaceZero(1-at, "b", false))
		require.True(t, proto.Equal(shapeOf(honest), shapeOf(meet(honest, overriding))))
	}
}

func TestKE3_ALaterMapOfTheSameClusterIsNoRival(t *testing.T) {
	first := changed(twoCells(), 1, replaceZero(1, "a", false))
	later := changed(changed(first, 2, replaceZero(0, "a", true)), 3, replaceZero(1, "a", true))
	require.NoError(t, checkSide(first, later, first.Node(eastOne), 6))
	require.Same(t, later, meet(first, later))
}
