package site

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// AreRivals reports whether two maps have each given up a cell 0 that the other has kept. The one that own has kept is at a site.
func AreRivals(own, other *Map, at vault.Site) bool {
	return other.HasGivenUp(own.Members(at, 0)) && own.HasGivenUp(other.Members(at.Other(), 0))
}

// AreTwoClusters reports whether two maps are those of two clusters of one identity, whose cells 0 have replaced
// each other. Addresses alone do not show that, since an operator may have edited those of a config.
func AreTwoClusters(m, known *Map) bool {
	return bytes.Equal(m.GetClusterId(), known.ClusterId) &&
		(AreRivals(known, m, 0) || AreRivals(known, m, 1)) &&
		listsDropped(m, known) && listsDropped(known, m)
}

// listsDropped reports whether m lists a node that the other map has dropped, or whose ID that one has given out
// at the other site. Then m does not descend from it.
func listsDropped(m, other *Map) bool {
	next := other.NextNode()
	return slices.ContainsFunc(m.Nodes, func(n *Node) bool {
		same := other.Node(n.NodeID())
		return n.NodeID() < next && (same == nil || same.Site != n.Site)
	})
}

// HasGivenUp reports whether the map has dropped a whole cell, and is not merely older than all its nodes.
func (m *Map) HasGivenUp(members []*Node) bool {
	listed := func(n *Node) bool { return m.Node(n.NodeID()).GetAddress() == n.Address }
	known := func(n *Node) bool { return n.NodeID() < m.NextNode() }
	return !slices.ContainsFunc(members, listed) && slices.ContainsFunc(members, known)
}
