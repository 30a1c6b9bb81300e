package site

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A node in doubt may be running on the wrong disk, and all that it is given goes when the right one comes back.
// So new shards are placed as if those nodes shared a rack: no more of them than the parity makes up for (R14, R21).

// SetInDoubt takes word of which nodes of this node's cell, at either site, are in doubt.
func (h *Health) SetInDoubt(nodes []uint32) { h.inDoubt.Store(&nodes) }

// InDoubt returns what SetInDoubt was last given. The caller must not change it.
func (h *Health) InDoubt() []uint32 {
	if nodes := h.inDoubt.Load(); nodes != nil {
		return *nodes
	}
	return nil
}

// NamesInDoubt returns the names of those of them that the map still lists.
func NamesInDoubt(p Peers) (names []string) {
	for _, id := range p.Health().InDoubt() {
		if node := p.Map().Node(vault.NodeID(id)); node != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// doubtsToAvoid returns the members that are in doubt. It returns none if the parity makes up for them all, or if the
// others are too few to keep a pack readable, when to prefer those would only load them.
func doubtsToAvoid(p Peers) []uint32 {
	inDoubt, members := p.Health().InDoubt(), p.Members()
	if len(inDoubt) <= vault.CellFailures {
		return nil
	}
	here := slices.DeleteFunc(slices.Clone(inDoubt), func(id uint32) bool { return Among(members, id) == nil })
	if len(here) <= vault.CellFailures || len(members)-len(here) < vault.KeyDataShards {
		return nil
	}
	return here
}
