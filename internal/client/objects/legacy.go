package objects

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Below vault.GuardLevel the logs know nothing of buckets, and a commit carries no hold. These steps stand in for that
// until "upgrade finish". They leave a moment in which a rival or a crash can come between.

const levelChecksPerSecond = 1

// watchLevel has an endpoint learn of the end of an upgrade, even if it makes no put.
func (s *Store) watchLevel(ctx context.Context) {
	if !s.guarded() && s.levelChecks.Allow() {
		_, _ = s.config.Cluster.Refresh(ctx) // a later request tries again
	}
}

// unlessChanged returns a put's last step before its commit. That fails as Busy if the bucket's settings are no longer
// those of the put's start. finish may be nil.
func (b *Bucket) unlessChanged(ctx context.Context, finish func() error) func() error {
	return func() error {
		if finish != nil {
			if err := finish(); err != nil {
				return err
			}
		}
		now, err := b.session.fetchBucket(ctx, b.Name)
		if err != nil {
			return err
		}
		if now.Created != b.Created || now.Versioning != b.Versioning || now.LockDays != b.LockDays || now.LockYears != b.LockYears {
			return vault.Errorf(vault.Busy, "bucket %q has been changed while the object was being sent", b.Name)
		}
		return nil
	}
}

// CheckUncompleted fails with ErrNoUpload if an upload still shows as open, although its key's present version was made of it.
func (b *Bucket) CheckUncompleted(ctx context.Context, upload *api.StoredObject) error {
	current, err := b.Find(ctx, (&api.Object{Key: upload.Object.Key}).Name(), nil)
	if bytes.Equal(current.GetObject().GetUpload(), upload.Backup.Id) {
		return ErrNoUpload
	}
	return err
}

// finishUnguarded follows a put's commit.
func (b *Bucket) finishUnguarded(ctx context.Context, o *api.StoredObject) error {
	if err := b.keepOpen(ctx, o.Backup.Id); err != nil {
		return err
	}
	return b.placeFirstHold(ctx, o)
}

// placeFirstHold gives a version the hold that it has asked for.
func (b *Bucket) placeFirstHold(ctx context.Context, o *api.StoredObject) error {
	if o.Object.Kind != api.Object_VERSION || !o.Object.LegalHold {
		return nil
	}
	if err := b.SetHold(ctx, o, true); err != nil {
		return vault.Errorf(vault.Unknown, "the object is saved, but may lack its legal hold: %v", err.Error())
	}
	return nil
}

// unlessSoAlready takes the home's refusal to place a hold that stands, or to lift one that does not. The home had
// no earlier change outstanding then, so the refusal counts as a success if both sites answer.
func (b *Bucket) unlessSoAlready(ctx context.Context, o *api.StoredObject, on bool, refusal error) error {
	if err := b.confirmCommit(ctx, o); err != nil {
		return err
	}
	version := o.Backup.Id
	if !o.Object.Versioned {
		version = []byte(api.NullVersion)
	}
	now, err := b.Find(ctx, o.Object.Name(), version)
	if err != nil || now == nil || slices.ContainsFunc(now.Backup.Holds, IsOwnHold) != on {
		return refusal
	}
	return nil
}

// unlessExists takes a refusal to create a bucket, which nodes of 0.6.0 give for any that exists.
func (s *Session) unlessExists(ctx context.Context, asked *api.Bucket, refusal error) error {
	b, err := s.fetchBucket(ctx, asked.Name)
	if errors.Is(err, ErrNoBucket) || err == nil && asked.ObjectLock && !b.ObjectLock {
		return refusal
	}
	return err
}

// keepOpen follows a put's commit, and takes that back if the bucket has been deleted.
func (b *Bucket) keepOpen(ctx context.Context, put []byte) error {
	now, err := b.session.fetchBucket(ctx, b.Name)
	if err == nil && now.Created != b.Created {
		err = ErrNoBucket
	}
	if err == nil && now.Closing != 0 {
		err = b.session.ChangeBucket(ctx, api.BucketChange_SET_CLOSING, &api.Bucket{Name: b.Name})
	}
	if err == nil || errors.Is(err, ErrNoBucket) && b.erase(ctx, put) == nil {
		return err
	}
	return vault.Errorf(vault.Unknown, "the object is saved, but its bucket may have been deleted: %v", err.Error())
}
