package s3

import (
	"cmp"
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// deletesAtOnce of a batch are under way together.
const deletesAtOnce = 128

func (e *endpoint) DeleteObject(ctx context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (*s3.DeleteObjectOutput, error) {
		return r.delete(types.ObjectIdentifier{
			Key: in.Key, VersionId: in.VersionId, LastModifiedTime: in.IfMatchLastModifiedTime, Size: in.IfMatchSize,
		}, r.ifMatch)
	})
}

func (e *endpoint) DeleteObjects(ctx context.Context, in *s3.DeleteObjectsInput) (s3response.DeleteResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (result s3response.DeleteResult, _ error) {
		asked := in.Delete.Objects
		outs, errs := make([]*s3.DeleteObjectOutput, len(asked)), make([]error, len(asked))
		var all errgroup.Group
		all.SetLimit(deletesAtOnce)
		for i, one := range asked {
			all.Go(func() error {
				var ifMatch entityTags
				if one.ETag != nil {
					ifMatch = entityTags{strings.Trim(*one.ETag, `"`)}
				}
				outs[i], errs[i] = r.delete(one, ifMatch)
				return nil
			})
		}
		_ = all.Wait() // errs has them
		for i, one := range asked {
			if errs[i] != nil {
				result.Error = append(result.Error, s3err.ObjectDeleteError(one.Key, one.VersionId, answerTo(errs[i])))
				continue
			}
			deleted := types.DeletedObject{Key: one.Key, VersionId: one.VersionId, DeleteMarker: outs[i].DeleteMarker}
			if *outs[i].DeleteMarker {
				deleted.DeleteMarkerVersionId = outs[i].VersionId
			}
			result.Deleted = append(result.Deleted, deleted)
		}
		return result, nil
	})
}

func (r *request) delete(asked types.ObjectIdentifier, ifMatch entityTags) (*s3.DeleteObjectOutput, error) {
	var check objects.Check
	if ifMatch != nil || asked.LastModifiedTime != nil || asked.Size != nil {
		check = func(o *api.StoredObject) error {
			if o == nil && ifMatch != nil {
				return apiError(s3err.ErrNoSuchKey)
			}
			if o == nil {
				return nil
			}
			return backend.EvaluateObjectDeletePreconditions(etagOf(o), dateOf(o), sizeOf(o), backend.ObjectDeletePreconditions{
				IfMatch: ifMatch.against(o), IfMatchLastModTime: asked.LastModifiedTime, IfMatchSize: asked.Size,
			})
		}
	}
	version, err := parseVersion(aws.ToString(asked.VersionId))
	if err := cmp.Or(checkKey(*asked.Key), err); err != nil {
		return nil, err
	}
	if len(version) > 0 {
		erased, err := r.bucket.DeleteVersion(r.life, []byte(*asked.Key), version, check)
		return &s3.DeleteObjectOutput{VersionId: asked.VersionId, DeleteMarker: new(erased.GetObject().GetDeleteMarker())}, err
	}
	marker, err := r.bucket.Delete(r.life, []byte(*asked.Key), check)
	out := &s3.DeleteObjectOutput{DeleteMarker: new(marker != nil)}
	if marker != nil {
		out.VersionId = new(versionID(marker))
	}
	return out, err
}
