package s3

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func (e *endpoint) GetObjectTagging(ctx context.Context, bucket, key, version string) (map[string]string, error) {
	return inBucket(ctx, e, bucket, func(r *request) (map[string]string, error) {
		o, err := r.find(r.bucket, key, version)
		return o.GetObject().GetTags(), err
	})
}

func (e *endpoint) PutObjectTagging(ctx context.Context, bucket, key, version string, tags map[string]string) error {
	return doInBucket(ctx, e, bucket, func(r *request) error {
		_, err := onVersion(r, key, version, func(r *request, o *api.StoredObject) (none struct{}, _ error) {
			return none, r.bucket.Change(r.life, o.Backup.Id, &api.ObjectChange{Action: api.ObjectChange_TAG, Tags: tags})
		})
		return err
	})
}

func (e *endpoint) DeleteObjectTagging(ctx context.Context, bucket, key, version string) error {
	return e.PutObjectTagging(ctx, bucket, key, version, nil)
}
