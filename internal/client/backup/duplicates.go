package backup

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// After a fault the cluster may hold a chunk twice. It then names the parent's refs that are the second copies. A backup
// takes those chunks for new ones, so that it finds the first copies, and the second ones go with the older backups.

// hasDuplicates reports whether a file of the parent uses any.
func (p *parent) hasDuplicates(ctx context.Context, old *tree.Entry) bool {
	if len(p.duplicates) == 0 {
		return false
	}
	for part, err := range old.Content.Parts(ctx, p.fetch) {
		if err != nil || slices.ContainsFunc(part.Extents, func(e tree.Extent) bool { return p.duplicates.Has(e.Ref) }) {
			return true
		}
	}
	return false
}

// inheritable returns the extents with no key for the duplicates, which no chunk then matches.
func (p *parent) inheritable(extents []tree.Extent) []tree.Extent {
	if len(p.duplicates) == 0 {
		return extents
	}
	extents = slices.Clone(extents)
	for i := range extents {
		if p.duplicates.Has(extents[i].Ref) {
			extents[i].Key = vault.ChunkKey{}
		}
	}
	return extents
}
