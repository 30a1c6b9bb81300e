package objects

import (
	"bytes"
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Covers reports whether an object is a delete marker with an older version beneath it, which would show again without it.
func (s *Service) Covers(ctx context.Context, b *catalog.Backup, object *api.Object) (bool, error) {
	if !object.GetDeleteMarker() {
		return false, nil
	}
	state, release := s.Log.Snapshot()
	defer release()
	beneath := func(other *catalog.Backup) bool {
		return !other.Object.Hidden && bytes.Compare(other.Position(), b.Position()) == older
	}
	for v, err := range s.versions(ctx, state, b.Source, object.Name(), beneath) {
		if err != nil || !v.Manifest.Object.DeleteMarker {
			return err == nil, err
		}
	}
	return false, nil
}

// checkUncovers refuses an officer's erasure that would bring a deleted object back. What is damaged can always be erased.
func (s *Service) checkUncovers(ctx context.Context, b *catalog.Backup) error {
	if b.LogicalBytes > 0 {
		return nil
	}
	covers := false
	manifest, err := s.Keys.StartRead(b).Manifest(ctx)
	if err == nil {
		covers, err = s.Covers(ctx, b, manifest.Object)
	}
	switch {
	case covers:
		return api.ErrCovers(b.ID())
	case vault.KindOf(err) == vault.Damaged:
		return nil
	}
	return err
}
