package check

import (
	"bytes"
	"context"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/catalog"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/tree"
	"github.com/lockvault/lockvault/internal/vault"
)

// maxPathBytes bounds the names listed for one backup.
const maxPathBytes = 8 << 10

// inspect returns a backup's damage, or nil. An error means that it could not tell.
func (s *service) inspect(ctx context.Context, b *catalog.Backup, refs, lost refset.Set) (*api.Damage, error) {
	damage := &api.Damage{Backup: b.Id, Source: b.Source}
	err := s.walk(ctx, b, refs, lost, damage)
	switch {
	case err == nil:
		return nil, nil
	case vault.Transient(err) || ctx.Err() != nil:
		return nil, err
	}
	damage.Problem = err.Error()
	return damage, nil
}

func (s *service) rootOf(ctx context.Context, b *catalog.Backup) (vault.Pointer, error) {
	manifest, err := s.Manifest(ctx, b)
	if err != nil {
		return vault.Pointer{}, err
	}
	return vault.ParsePointer(manifest.Root)
}

func (s *service) walk(ctx context.Context, b *catalog.Backup, refs, lost refset.Set, damage *api.Damage) error {
	root, err := s.rootOf(ctx, b)
	if err != nil {
		return err
	}
	if gone := refs.Len() - refs.Without(lost).Len(); gone > 0 {
		if err := nameFiles(ctx, root, s.Chunks, lost, damage); err != nil {
			return err
		}
		return vault.Errorf(vault.Damaged, "%d of its chunks are lost", gone)
	}
	summary, err := tree.Survey(ctx, root, s.Chunks)
	if err == nil && !bytes.Equal(summary.Refs.Encode(), refs.Encode()) {
		err = vault.Errorf(vault.Damaged, "its tree and its refset differ")
	}
	return err
}

// nameFiles notes the files that use lost chunks.
func nameFiles(ctx context.Context, root vault.Pointer, fetch tree.Fetch, lost refset.Set, damage *api.Damage) error {
	listed := 0
	for entry, err := range tree.NewReader(ctx, root, fetch).Under("") {
		if err != nil {
			return err
		}
		for extent, err := range entry.Content.All(ctx, fetch) {
			if vault.Transient(err) {
				return err
			}
			if err != nil || lost.Has(extent.Ref) {
				damage.Files++
				if listed += len(entry.Path); listed <= maxPathBytes {
					damage.Paths = append(damage.Paths, []byte(entry.Path))
				}
				break
			}
		}
	}
	return nil
}
