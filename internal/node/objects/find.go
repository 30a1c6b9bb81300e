package objects

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// versions yields the objects of a name that admits accepts, newest first. Before it shows or passes over
// a change of the other site's, it waits for that site to settle it, unless it is away.
func (s *Service) versions(
	ctx context.Context, state rsm.Reader, source string, name []byte, admits func(*catalog.Backup) bool,
) iter.Seq2[names.Stream, error] {
	return func(yield func(names.Stream, error) bool) {
		var removals doubts
		var failure error
		query := names.Query{Source: source, Name: name, Admits: func(b *catalog.Backup) bool {
			if b.Object == nil || b.Object.Unfinished == isVersions(name) || !admits(b) {
				return false
			}
			if !b.Leaving() {
				return true
			}
			gone := b.Object.Hidden // it would not show if it stayed
			if !gone && failure == nil {
				gone, failure = s.Twin.AwaitHome(ctx, nil, b.Id)
			}
			if !gone {
				removals = append(removals, b)
			}
			return false
		}}
		for v, err := range s.names.Find(ctx, state, query) {
			if err == nil {
				removals.clearBy(v.Backup)
				err = removals.after(v.Position())
			}
			if err == nil && catalog.InDoubt(state, v.ID()) {
				_, err = s.Twin.AwaitHome(ctx, v.Id, nil)
			}
			if !yield(v, err) || err != nil {
				return
			}
		}
		if err := removals.after(nil); err != nil {
			yield(names.Stream{}, err)
		}
	}
}

// isVersions reports whether a name, or the start of some, is that of versions, and not of multipart uploads or their parts.
func isVersions(name []byte) bool { return bytes.HasPrefix(name, new(api.Object).Name()) }

// first returns the first of some versions. Its Backup is nil if there is none.
func first(versions iter.Seq2[names.Stream, error]) (names.Stream, error) {
	for v, err := range versions {
		if err != nil {
			return names.Stream{}, err
		}
		return v, nil
	}
	return names.Stream{}, nil
}

func (s *Service) find(ctx context.Context, from *vault.Identity, request *api.FindObjectRequest) (*api.ObjectsReply, error) {
	if err := checkReader(from, request.Source); err != nil {
		return nil, err
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	listing := s.Twin.Lister(state)
	admits := func(b *catalog.Backup) bool {
		if len(request.Version) > 0 && (!bytes.Equal(b.Id, request.Version) || !b.Object.Versioned) {
			return false
		}
		return (!request.Unversioned || !b.Object.Versioned) && (request.All || listing(b) != nil)
	}
	reply, overwritten := new(api.ObjectsReply), false
	if request.All {
		reply.Guard = catalog.GuardOf(state, request.Source, s.Keys.NameHash(request.Source, request.Name))
	}
	var found []*catalog.Backup
	for v, err := range s.versions(ctx, state, request.Source, request.Name, admits) {
		if err == nil {
			err = s.readTags(ctx, v)
		}
		if err != nil {
			return nil, err
		}
		if listing(v.Backup) == nil { // it is pending, so no erasure may pass its row on the strength of this answer
			clear(reply.Guard)
			continue
		}
		completed := v.Manifest.Object.Kind == api.Object_UPLOAD && errors.Is(catalog.CheckOpen(state, v.Source, v.ID()), api.ErrUploadEnded)
		hidden := v.Object.Hidden || overwritten && !v.Object.Versioned || completed
		overwritten = overwritten || !v.Object.Versioned
		if hidden && !request.All {
			continue
		}
		found = append(found, v.Backup)
		reply.Objects = append(reply.Objects, &api.StoredObject{Backup: listing(v.Backup), Object: v.Manifest.Object, Hidden: hidden})
		if !request.All {
			return reply, nil
		}
	}
	if slices.ContainsFunc(reply.Objects, func(o *api.StoredObject) bool { return o.Backup.LockedUntil != 0 || len(o.Backup.Holds) > 0 }) {
		return reply, s.noteProtection(ctx, reply, found)
	}
	return reply, nil
}

// noteProtection lets a caller that must erase all of the backups or none find out beforehand.
func (s *Service) noteProtection(ctx context.Context, reply *api.ObjectsReply, backups []*catalog.Backup) error {
	protection, err := s.Twin.Protection(ctx)
	if err != nil {
		return vault.NoEffect(err)
	}
	for _, b := range backups {
		if refusal := protection(b); refusal != nil {
			reply.Protected = refusal.Reason
			break
		}
	}
	return nil
}

// readTags puts a version's present tags in its manifest.
func (s *Service) readTags(ctx context.Context, v names.Stream) error {
	retagged, err := s.Retagged(ctx, v.Backup)
	if retagged != nil {
		v.Manifest.Object.Tags = retagged.Tags
	}
	return err
}

// Retagged returns an object with only a backup's present tags, or nil if they have not changed since its commit.
func (s *Service) Retagged(ctx context.Context, b *catalog.Backup) (*api.Object, error) {
	if len(b.Object.GetSealedTags()) == 0 {
		return nil, nil
	}
	key, err := s.Keys.StartRead(b).Key(ctx)
	if err != nil {
		return nil, err
	}
	plain, err := keys.Unseal(&key, b.ID(), b.Object.SealedTags)
	if err != nil {
		return nil, err
	}
	retagged := new(api.Object)
	return retagged, retagged.UnmarshalVT(plain)
}
