package site

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Check refuses a map, which may be nil, that the other methods could not work with.
func (m *Map) Check() error {
	if m == nil || len(m.Sites) != vault.Sites || len(m.Cells) == 0 || len(m.Nodes) == 0 || m.Settings == nil {
		return vault.Errorf(vault.Invalid, "the map needs two sites, cells, nodes and settings")
	}
	if slices.Contains(m.Sites, nil) || slices.Contains(m.Cells, nil) {
		return vault.Errorf(vault.Invalid, "the map has an empty site or cell")
	}
	seen := make(map[uint32]bool, len(m.Nodes))
	for i, n := range m.Nodes {
		if n == nil || n.Id == 0 || n.Site >= vault.Sites || int(n.Cell) >= len(m.Cells) || n.Address == "" {
			return vault.Errorf(vault.Invalid, "node %d of the map lacks an ID, a site, a cell or an address", i+1)
		}
		if seen[n.Id] {
			return vault.Errorf(vault.Invalid, "two nodes of the map have the ID %d", n.Id)
		}
		seen[n.Id] = true
	}
	return nil
}
