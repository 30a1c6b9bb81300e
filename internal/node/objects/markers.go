package objects

import (
	"bytes"
	"context"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Covers reports whether an object is a delete marker with an older version beneath it, which would show again without it.
func (s *Service) Covers(ctx context.Context, b *catalog.Backup, object *api.Object) (bool, error) {
	if !object.GetDeleteMarker() {
		return false, nil
	}
	for v, err := range s.shownOn(ctx, older, b, object) {
		if err != nil || !v.Manifest.Object.DeleteMarker {
			return err == nil, err
		}
	}
	return false, nil
}

// shownOn yields the versions of an object's key that lie on one side of it, the newest first.
func (s *Service) shownOn(ctx context.Context, side int, b *catalog.Backup, object *api.Object) iter.Seq2[names.Stream, error] {
	return func(yield func(names.Stream, error) bool) {
		state, release := s.Log.Snapshot()
		defer release()
		s.versions(ctx, state, b.Source, object.Name(), func(other *catalog.Backup) bool {
			return !other.Object.Hidden && bytes.Compare(other.Position(), b.Position()) == side
		})(yield)
	}
}

// KeptBy returns the protected version for whose sake an object must not be redacted, or nil. Without the object,
// that version would be its key's current one by the time that a case has removed all that it can.
func (s *Service) KeptBy(ctx context.Context, b *catalog.Backup, object *api.Object) (*catalog.Backup, error) {
	if object == nil || object.Kind != api.Object_VERSION || b.Object.GetHidden() {
		return nil, nil
	}
	if !object.DeleteMarker {
		if above, err := first(s.shownOn(ctx, newer, b, object)); err != nil || above.Backup != nil {
			return nil, err
		}
	}
	for v, err := range s.shownOn(ctx, older, b, object) {
		switch {
		case err != nil:
			return nil, err
		case v.Manifest.Object.DeleteMarker && !object.DeleteMarker:
			return nil, nil
		case !v.Object.Versioned && !b.Object.Versioned: // it has been overwritten, and never shows again
		case v.Lock != nil || len(v.Holds) > 0:
			protection, err := s.Twin.Protection(ctx)
			if err != nil {
				return nil, err
			}
			if protection(v.Backup) != nil {
				return v.Backup, nil
			}
		}
	}
	return nil, nil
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
