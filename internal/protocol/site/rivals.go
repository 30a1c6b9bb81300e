package site

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// AreRivals reports whether two maps have each given up a cell 0 that the other has kept. The one that own has kept is at a site.
func AreRivals(own, other *Map, at vault.Site) bool {
	return other.HasGivenUp(own.Members(at, 0)) && own.HasGivenUp(other.Members(at.Other(), 0))
}

// HasGivenUp reports whether the map has dropped a whole cell, and is not merely older than all its nodes.
func (m *Map) HasGivenUp(members []*Node) bool {
	listed := func(n *Node) bool { return m.Node(n.NodeID()).GetAddress() == n.Address }
	known := func(n *Node) bool { return n.NodeID() < m.NextNode() }
	return !slices.ContainsFunc(members, listed) && slices.ContainsFunc(members, known)
}
