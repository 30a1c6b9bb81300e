package site

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Generation returns the last rotation of the master secret, or nil if there has been none.
func (m *Map) Generation() *Generation { return m.GetCredentials().GetGeneration() }

// Admission returns a node's entry, or nil. g may be nil.
func (g *Generation) Admission(node vault.NodeID) *Admission {
	at, found := slices.BinarySearchFunc(g.GetNodes(), uint32(node), func(a *Admission, id uint32) int { return cmp.Compare(a.GetNode(), id) })
	if !found {
		return nil
	}
	return g.Nodes[at]
}

// Changing reports whether the nodes are being given a secret that is not yet in force.
func (g *Generation) Changing() bool { return g.GetInForce() < g.GetNumber() }

// Unfinished reports whether an earlier secret may still open something.
func (g *Generation) Unfinished() bool { return g.GetNumber() > 0 && !g.Complete }

// Further returns the one of two that has come further. Either may be nil. A secret comes into force only once both
// sites have it, so of two rivals with one number the loser has sealed nothing. That holds only within one history:
// nodes refuse to merge two that have each brought a secret into force.
func (g *Generation) Further(other *Generation) *Generation {
	if g == nil || other == nil {
		return cmp.Or(g, other)
	}
	order := cmp.Or(cmp.Compare(g.InForce, other.InForce), cmp.Compare(g.Number, other.Number), bytes.Compare(g.Root, other.Root), bytes.Compare(g.Former, other.Former))
	if order < 0 || order == 0 && other.Complete {
		g, other = other, g
	}
	if bytes.Equal(g.Former, other.Former) { // one rotation, after which either may have admitted new nodes
		return g.Admitting(other.Nodes)
	}
	return g
}

// Admitting returns the generation with those of some nodes that it has no entry for. It leaves g as it is.
func (g *Generation) Admitting(nodes []*Admission) *Generation {
	added := slices.DeleteFunc(slices.Clone(nodes), func(a *Admission) bool {
		return g.Admission(vault.NodeID(a.GetNode())) != nil
	})
	if len(added) == 0 {
		return g
	}
	g = g.CloneVT()
	g.Nodes = append(g.Nodes, added...)
	slices.SortFunc(g.Nodes, func(a, b *Admission) int { return cmp.Compare(a.GetNode(), b.GetNode()) })
	return g
}
