package objects

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Terms judges an object that is about to be committed by its bucket as that is now, whatever its endpoint saw at the
// request's start. It sets object.Versioned, and so comes before the manifest is sealed. object may be nil.
func (s *Service) Terms(ctx context.Context, from *vault.Identity, u *catalog.Upload, object *api.Object) (*twin.Terms, error) {
	if object == nil {
		return nil, nil
	}
	if err := object.Check(u.Source); err != nil {
		return nil, err
	}
	if u.Alone {
		return nil, vault.Errorf(vault.Invalid, "an object cannot be parked")
	}
	if err := s.checkLevel(); err != nil {
		return nil, err
	}
	bucket, fence, err := s.Buckets.ReadToCommit(ctx, u.Source)
	if err != nil {
		return nil, err
	}
	if err := s.checkOvertaken(ctx, u.Source, object); err != nil {
		return nil, err
	}
	terms := &twin.Terms{Fence: fence, Lock: u.Lock}
	if object.Kind != api.Object_VERSION {
		return terms, nil
	}
	object.Versioned = bucket.Versioning == api.Bucket_ENABLED
	if err := checkObjectLock(bucket, object); err != nil {
		return nil, err
	}
	if object.LegalHold {
		if terms.Hold, err = firstHold(from, object); err != nil {
			return nil, err
		}
	}
	if object.DeleteMarker || u.Lock.GetUntil() != 0 { // a request's own lock has a date
		return terms, nil
	}
	terms.Lock = bucket.DefaultLock()
	return terms, s.Twin.CheckLockOf(from, terms.Lock)
}

func checkObjectLock(bucket *api.Bucket, object *api.Object) error {
	if (object.LockUntil != 0 || object.LegalHold) && !bucket.ObjectLock {
		return vault.Errorf(vault.Invalid, "bucket %q has no Object Lock", bucket.Name)
	}
	return nil
}

// Versioned returns CommitReply.Versioned for an object that has been committed, perhaps by an earlier try.
func (s *Service) Versioned(id vault.BackupID, object *api.Object) *bool {
	if s.checkLevel() != nil { // a node of an earlier release has committed it, and judged nothing
		return nil
	}
	versioned := object.Versioned
	s.Log.View(func(state rsm.Reader) {
		if record := catalog.GetBackup(state, id).GetObject(); record != nil {
			versioned = record.Versioned
		}
	})
	return &versioned
}

func firstHold(from *vault.Identity, object *api.Object) (*api.Hold, error) {
	if object.KeyName == "" {
		return holdBy(from.Name), nil
	}
	return holdBy(api.ForKey(from, object.KeyName)), catalog.CheckName("S3 key", object.KeyName)
}

func holdBy(requester string) *api.Hold {
	return &api.Hold{Name: api.ObjectHold, Reason: "asked for over S3", PlacedBy: requester}
}

// Judge returns the condition under which the log may commit an upload as an object. It fails as Locked if the object's
// own condition does not hold, or its multipart upload has ended. It waits a little for a rival or a change that is under way.
// past is nil unless the object is imported.
func (s *Service) Judge(
	ctx context.Context, u *catalog.Upload, object *api.Object, past *api.Past,
) (once *catalog.Once, err error) {
	err = pace.Retry(ctx, site.ElectionPatience, func() (err error) {
		once, err = s.tryJudge(ctx, u, object, past)
		return vault.NoEffect(err)
	})
	return once, err
}

func (s *Service) tryJudge(
	ctx context.Context, u *catalog.Upload, object *api.Object, past *api.Past,
) (*catalog.Once, error) {
	hash := s.Keys.NameHash(u.Source, object.Name())
	if err := s.Twin.ReserveName(ctx, u, hash); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	if catalog.GetUpload(state, u.ID()) == nil { // an earlier try may have committed it
		return nil, catalog.NoSuchUpload(u.ID())
	}
	if len(object.Upload) > 0 {
		if err := catalog.CheckOpen(state, u.Source, vault.BackupID(object.Upload)); err != nil {
			return nil, err
		}
	}
	once := catalog.OnceIn(state, u.Source, hash, u.Round)
	if past != nil {
		return once, s.checkSparesOwn(ctx, state, object, past)
	}
	if object.Condition == nil {
		return once, nil
	}
	current, err := first(s.versions(ctx, state, u.Source, object.Name(), isShown))
	switch {
	case err != nil:
		return nil, err
	case current.GetUnconfirmed():
		return nil, vault.Errorf(vault.Busy, "backup %s has that name, and is being committed or removed", current.ID())
	case !object.Condition.Holds(current.Manifest.GetObject()):
		return nil, vault.Errorf(vault.Locked, "no backup was made: the condition on the object's present version does not hold")
	}
	return once, nil
}
