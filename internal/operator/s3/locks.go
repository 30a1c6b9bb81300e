package s3

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// askProtection notes in a new object the lock and the hold that its request asks for.
func askProtection(o *api.Object, mode types.ObjectLockMode, until *time.Time, hold types.ObjectLockLegalHoldStatus) error {
	if mode == types.ObjectLockModeGovernance {
		return errGovernance
	}
	if mode == types.ObjectLockModeCompliance {
		o.LockUntil = until.UnixMilli()
	}
	o.LegalHold = hold == types.ObjectLockLegalHoldStatusOn
	return nil
}

// lockedUntil returns nil for a version that has never had a lock.
func lockedUntil(o *api.StoredObject) *time.Time {
	if o.Backup.LockedUntil == 0 {
		return nil
	}
	return new(time.UnixMilli(o.Backup.LockedUntil).UTC())
}

func (e *endpoint) GetObjectLockConfiguration(ctx context.Context, bucket string) ([]byte, error) {
	return inBucket(ctx, e, bucket, func(r *request) ([]byte, error) {
		// Before a delete, the library asks only so as to judge the locks by this machine's clock. That is the cluster's job (R13).
		deletes := r.http.IsDelete() || r.http.IsPost() && r.http.QueryArgs().Has("delete")
		if !r.bucket.ObjectLock || deletes {
			return nil, apiError(s3err.ErrObjectLockConfigurationNotFound)
		}
		config := auth.BucketLockConfig{Enabled: true}
		if r.bucket.DefaultLock() != nil {
			config.DefaultRetention = &types.DefaultRetention{
				Mode: types.ObjectLockRetentionModeCompliance, Days: countOf(int(r.bucket.LockDays)), Years: countOf(int(r.bucket.LockYears)),
			}
		}
		return json.Marshal(config)
	})
}

func (e *endpoint) PutObjectLockConfiguration(ctx context.Context, bucket string, encoded []byte) error {
	return doInBucket(ctx, e, bucket, func(r *request) error {
		var config auth.BucketLockConfig
		if err := json.Unmarshal(encoded, &config); err != nil {
			return err
		}
		asked := &api.Bucket{Name: bucket}
		if rule := config.DefaultRetention; rule != nil {
			if rule.Mode != types.ObjectLockRetentionModeCompliance {
				return errGovernance
			}
			asked.LockDays, asked.LockYears = uint32(aws.ToInt32(rule.Days)), uint32(aws.ToInt32(rule.Years))
		}
		return r.changeBucket(api.BucketChange_SET_LOCK, asked, s3err.ErrObjectLockConfigurationNotAllowed)
	})
}

// onLockable runs a call about one version in a bucket that has Object Lock.
func onLockable[Out any](
	ctx context.Context, e *endpoint, bucket, key, version string, call func(*request, *api.StoredObject) (Out, error),
) (Out, error) {
	return inBucket(ctx, e, bucket, func(r *request) (out Out, _ error) {
		if !r.bucket.ObjectLock {
			_, absent := r.find(r.bucket, key, version)
			return out, cmp.Or[error](absent, apiError(s3err.ErrMissingObjectLockConfiguration))
		}
		return onVersion(r, key, version, call)
	})
}

func (e *endpoint) GetObjectRetention(ctx context.Context, bucket, key, version string) ([]byte, error) {
	return onLockable(ctx, e, bucket, key, version, func(_ *request, o *api.StoredObject) ([]byte, error) {
		if lockedUntil(o) == nil {
			return nil, apiError(s3err.ErrNoSuchObjectLockConfiguration)
		}
		return json.Marshal(types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: lockedUntil(o)})
	})
}

func (e *endpoint) PutObjectRetention(ctx context.Context, bucket, key, version string, encoded []byte) error {
	_, err := onLockable(ctx, e, bucket, key, version, func(r *request, o *api.StoredObject) (none struct{}, _ error) {
		asked, err := auth.ParseObjectLockRetentionOutput(encoded)
		if err != nil {
			return none, err
		}
		if asked.Mode != types.ObjectLockRetentionModeCompliance {
			return none, errGovernance
		}
		lock := &api.ObjectChange{Action: api.ObjectChange_LOCK, Lock: objects.LockUntil(asked.RetainUntilDate.UnixMilli())}
		return none, r.bucket.Change(r.life, o.Backup.Id, lock)
	})
	return err
}

// GetObjectLegalHold says that a hold is on whoever has placed it, on the version or on its whole bucket.
func (e *endpoint) GetObjectLegalHold(ctx context.Context, bucket, key, version string) (*bool, error) {
	return onLockable(ctx, e, bucket, key, version, func(_ *request, o *api.StoredObject) (*bool, error) {
		return new(len(o.Backup.Holds) > 0), nil
	})
}

func (e *endpoint) PutObjectLegalHold(ctx context.Context, bucket, key, version string, on bool) error {
	_, err := onLockable(ctx, e, bucket, key, version, func(r *request, o *api.StoredObject) (none struct{}, _ error) {
		if !on && slices.ContainsFunc(o.Backup.Holds, func(h *api.Hold) bool { return !objects.IsOwnHold(h) }) {
			return none, vault.Errorf(vault.Denied, "the object is under a legal hold that only a compliance officer can lift")
		}
		return none, r.bucket.SetHold(r.life, o, on)
	})
	return err
}
