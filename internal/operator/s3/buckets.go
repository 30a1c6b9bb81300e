package s3

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// owner names the owner of all that a request may see. Buckets belong to every key whose pattern they match.
func (r *request) owner() string { return r.session.Key.AccessKey }

func (e *endpoint) ListBuckets(ctx context.Context, in s3response.ListBucketsInput) (s3response.ListAllMyBucketsResult, error) {
	return signed(ctx, e, "", func(r *request) (s3response.ListAllMyBucketsResult, error) {
		out := s3response.ListAllMyBucketsResult{Owner: s3response.CanonicalUser{ID: r.owner()}, Prefix: in.Prefix}
		all, err := r.session.Buckets(r.life)
		listed := &out.Buckets.Bucket
		for _, b := range all {
			if b.Name <= in.ContinuationToken || !strings.HasPrefix(b.Name, in.Prefix) {
				continue
			}
			if count := len(*listed); count > 0 && count == int(in.MaxBuckets) {
				out.ContinuationToken = (*listed)[count-1].Name
				break
			}
			*listed = append(*listed, s3response.ListAllMyBucketsEntry{Name: b.Name, CreationDate: time.UnixMilli(b.Created)})
		}
		return out, err
	})
}

func (e *endpoint) HeadBucket(ctx context.Context, in *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(*request) (*s3.HeadBucketOutput, error) { return new(s3.HeadBucketOutput), nil })
}

// GetBucketAcl is also the library's first call for every request in a bucket, and its only one for a read of the lifecycle.
func (e *endpoint) GetBucketAcl(ctx context.Context, in *s3.GetBucketAclInput) ([]byte, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) ([]byte, error) {
		if r.http.QueryArgs().Has("lifecycle") {
			return nil, errNoLifecycle
		}
		all := auth.Grantee{Permission: auth.PermissionFullControl, Access: r.owner(), Type: types.TypeCanonicalUser}
		return json.Marshal(auth.ACL{Owner: r.owner(), Grantees: []auth.Grantee{all}})
	})
}

// GetBucketPolicy is also the library's first call for a request that is not signed, which it refuses.
func (e *endpoint) GetBucketPolicy(ctx context.Context, bucket string) ([]byte, error) {
	return nil, doInBucket(ctx, e, bucket, func(*request) error { return apiError(s3err.ErrNoSuchBucketPolicy) })
}

func (e *endpoint) CreateBucket(ctx context.Context, in *s3.CreateBucketInput, _ []byte) error {
	_, err := signed(ctx, e, "", func(r *request) (none struct{}, _ error) {
		if len(in.CreateBucketConfiguration.Tags) > 0 {
			return none, notImplemented("Lockvault does not implement tags on buckets.")
		}
		asked := &api.Bucket{Name: *in.Bucket, ObjectLock: *in.ObjectLockEnabledForBucket}
		// As in Amazon's us-east-1, to create a bucket again is no error. But nobody may be left to think that it has Object Lock.
		return none, r.createBucket(asked)
	})
	return err
}

// createBucket lets like requests share one change, since many clients create their bucket each time that they start.
// A change that was running already may be older than the request, so only the one after it counts.
func (r *request) createBucket(b *api.Bucket) (err error) {
	alike, own := fmt.Sprintln(r.session.Key.AccessKey, b.Name, b.ObjectLock), false
	r.life, r.session.Sender = r.endpoint.life, nil // others may rely on it after this client has hung up
	for try := 0; try < 2 && !own; try++ {
		_, err, _ = r.creations.Do(alike, func() (any, error) {
			own = true
			return nil, r.changeBucket(api.BucketChange_CREATE, b, s3err.ErrBucketAlreadyOwnedByYou)
		})
	}
	return err
}

// changeBucket fails with the given error if the bucket's state forbids the change.
func (r *request) changeBucket(action api.BucketChange_Action, b *api.Bucket, forbidden s3err.ErrorCode) error {
	err := r.session.ChangeBucket(r.life, action, b)
	if vault.KindOf(err) == vault.Locked {
		return apiError(forbidden)
	}
	return err
}

func (e *endpoint) DeleteBucket(ctx context.Context, bucket string) error {
	return doInBucket(ctx, e, bucket, func(r *request) error {
		err := r.bucket.Remove(r.life)
		if errors.Is(err, objects.ErrNotEmpty) && r.bucket.Versioning != api.Bucket_NEVER {
			return apiError(s3err.ErrVersionedBucketNotEmpty)
		}
		return err
	})
}

var versioningStatus = map[api.Bucket_Versioning]*types.BucketVersioningStatus{
	api.Bucket_ENABLED:   new(types.BucketVersioningStatusEnabled),
	api.Bucket_SUSPENDED: new(types.BucketVersioningStatusSuspended),
}

func (e *endpoint) GetBucketVersioning(ctx context.Context, bucket string) (s3response.GetBucketVersioningOutput, error) {
	return inBucket(ctx, e, bucket, func(r *request) (s3response.GetBucketVersioningOutput, error) {
		return s3response.GetBucketVersioningOutput{Status: versioningStatus[r.bucket.Versioning]}, nil
	})
}

func (e *endpoint) PutBucketVersioning(ctx context.Context, bucket string, status types.BucketVersioningStatus) error {
	return doInBucket(ctx, e, bucket, func(r *request) error {
		asked := &api.Bucket{Name: bucket, Versioning: api.Bucket_SUSPENDED}
		if status == types.BucketVersioningStatusEnabled {
			asked.Versioning = api.Bucket_ENABLED
		}
		return r.changeBucket(api.BucketChange_SET_VERSIONING, asked, s3err.ErrSuspendedVersioningNotAllowed)
	})
}
