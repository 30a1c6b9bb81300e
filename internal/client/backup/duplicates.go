package backup

import (
	"context"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// After a fault the cluster may hold a chunk twice. It then names the parent's refs that are the second copies. A backup
// takes those chunks for new ones, so that it finds the first copies, and the second ones go with the older backups.

// lists yields the Parts of a file of the parent. It first notes which of a list's split chunks have a duplicate fragment.
func (p *parent) lists(ctx context.Context, old *tree.Entry) iter.Seq2[tree.Content, error] {
	return func(yield func(tree.Content, error) bool) {
		for part, err := range old.Content.Parts(ctx, p.fetch) {
			p.noteFragmentLists(part.Extents)
			if err == nil && len(p.duplicates) > 0 {
				err = p.noteDuplicateFragments(ctx, part.Extents)
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

func (p *parent) noteDuplicateFragments(ctx context.Context, extents []tree.Extent) error {
	split := slices.DeleteFunc(slices.Clone(extents), func(x tree.Extent) bool { return !x.IsSplit() })
	lists, err := tree.Fragments(ctx, p.read, split)
	for i, list := range lists {
		if slices.ContainsFunc(list.Extents, p.isDuplicate) {
			p.overDuplicates.Store(split[i].Ref, true)
		}
	}
	return err
}

// isDuplicate is for an extent of the parent's entry, or of a list that lists has yielded.
func (p *parent) isDuplicate(x tree.Extent) bool {
	_, over := p.overDuplicates.Load(x.Ref)
	return over || p.duplicates.Has(x.Ref)
}

// hasDuplicates reports whether a file of the parent uses any.
func (p *parent) hasDuplicates(ctx context.Context, old *tree.Entry) bool {
	if len(p.duplicates) == 0 {
		return false
	}
	for part, err := range p.lists(ctx, old) {
		if err != nil || slices.ContainsFunc(part.Extents, p.isDuplicate) {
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
		if x := &extents[i]; p.isDuplicate(*x) && x.IsSplit() {
			x.Whole = new(vault.ChunkKey)
		} else if p.isDuplicate(*x) {
			x.Key = vault.ChunkKey{}
		}
	}
	return extents
}
