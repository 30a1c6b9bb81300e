package check

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// nameFiles notes the files that use lost chunks, or cannot open disputed ones.
func nameFiles(ctx context.Context, root vault.Pointer, fetch tree.Fetch, found faults, damage *api.Damage) error {
	listed, search := 0, faultSearch{found, fetch, map[listedAt]bool{}}
	for entry, err := range tree.NewReader(ctx, root, fetch).Under("") {
		if err != nil {
			return err
		}
		if hit, err := search.content(ctx, entry.Content); err != nil {
			return err
		} else if hit {
			damage.Files++
			if listed += len(entry.Path); listed <= maxPathBytes {
				damage.Paths = append(damage.Paths, []byte(entry.Path))
			}
		}
	}
	return nil
}

// faultSearch reads each node of extents and each disputed chunk once: a few nodes can repeat a chunk 2^52 times.
type faultSearch struct {
	faults
	fetch tree.Fetch
	hit   map[listedAt]bool
}

type listedAt struct {
	tree.Extent
	level int
}

// content reports whether any of it cannot be read. An error means that it could not tell.
func (s faultSearch) content(ctx context.Context, c tree.Content) (bool, error) {
	for _, x := range c.Extents {
		if s.lost.Has(x.Ref) {
			return true, nil
		}
		if c.Level == 0 && (x.IsSplit() || !s.disputed.Has(x.Ref)) {
			continue
		}
		hit, known := s.hit[listedAt{x, c.Level}]
		if !known {
			var err error
			if hit, err = s.read(ctx, c, x); err != nil {
				return false, err
			}
			s.hit[listedAt{x, c.Level}] = hit
		}
		if hit {
			return true, nil
		}
	}
	return s.fragments(ctx, c)
}

// fragments is content for the fragments of c's split chunks.
func (s faultSearch) fragments(ctx context.Context, c tree.Content) (hit bool, err error) {
	lists, err := tree.Fragments(ctx, s.fetch, c.Extents)
	if err != nil {
		return unreadable(ctx, err)
	}
	for i := 0; i < len(lists) && !hit && err == nil; i++ {
		hit, err = s.content(ctx, lists[i])
	}
	return hit, err
}

// unreadable judges a read that has failed.
func unreadable(ctx context.Context, err error) (hit bool, _ error) {
	if vault.Transient(err) {
		return false, err
	}
	return true, ctx.Err()
}

func (s faultSearch) read(ctx context.Context, in tree.Content, x tree.Extent) (hit bool, err error) {
	var below tree.Content
	if in.Level == 0 {
		_, err = s.fetch(ctx, []vault.Pointer{x.Pointer})
	} else {
		below, err = in.Below(ctx, s.fetch, x)
	}
	if err != nil {
		return unreadable(ctx, err)
	}
	return s.content(ctx, below)
}
