package site

import (
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// DownMembers returns the nodes of this cell that are not alive.
func DownMembers(p Peers) (down []uint32) {
	for _, node := range p.Members() {
		if !p.Alive(node.NodeID()) {
			down = append(down, node.Id)
		}
	}
	return down
}

// NamesOf returns the names of some nodes, in order, each once.
func (m *Map) NamesOf(nodes []uint32) (names []string) {
	for _, id := range nodes {
		if node := m.Node(vault.NodeID(id)); node != nil {
			names = append(names, node.Name)
		} else {
			names = append(names, fmt.Sprint("node ", id))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
