package s3

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// original is what a copy is made of.
type original struct {
	*api.StoredObject
	bucket *objects.Bucket
	// newest says that the request has named no version.
	newest bool
}

func (r *request) original(address string, modifiedSince, unmodifiedSince *time.Time) (*original, error) {
	bucket, key, version, err := backend.ParseCopySource(address)
	if err != nil {
		return nil, err
	}
	if expected := r.header("x-amz-source-expected-bucket-owner"); expected != "" && expected != r.owner() {
		return nil, apiError(s3err.ErrAccessDenied)
	}
	b, err := r.session.Bucket(r.life, bucket)
	if err != nil {
		return nil, err
	}
	o, err := r.find(b, key, version)
	if o.GetObject().GetDeleteMarker() && version != "" {
		return nil, apiError(s3err.ErrCopySourceDeleteMarker)
	}
	if err != nil {
		return nil, err
	}
	return &original{o, b, version == ""}, backend.EvaluateCopySourcePreconditions(etagOf(o), dateOf(o), backend.PreConditions{
		IfMatch: r.entityTags("X-Amz-Copy-Source-If-Match").against(o), IfModSince: modifiedSince,
		IfNoneMatch: r.entityTags("X-Amz-Copy-Source-If-None-Match").against(o), IfUnmodeSince: unmodifiedSince,
	})
}

// sendRange reads a range of the original, and stores it as an object. The cluster has most of its chunks, so few are sent.
func (r *request) sendRange(o *api.Object, from *original, offset, length int64, algorithm string) (*api.StoredObject, error) {
	bytes, err := r.download(from.bucket, from.StoredObject, offset, length)
	if err != nil {
		return nil, err
	}
	defer bytes.Close()
	return r.send(o, newContent(bytes, length), algorithm)
}

func (e *endpoint) CopyObject(ctx context.Context, in s3response.CopyObjectInput) (s3response.CopyObjectOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (s3response.CopyObjectOutput, error) {
		return untilStable(func() (s3response.CopyObjectOutput, error) { return r.copyObject(&in) })
	})
}

func (r *request) copyObject(in *s3response.CopyObjectInput) (out s3response.CopyObjectOutput, _ error) {
	from, err := r.original(*in.CopySource, in.CopySourceIfModifiedSince, in.CopySourceIfUnmodifiedSince)
	if err != nil {
		return out, err
	}
	o, err := r.describeCopy(in, from)
	if err != nil {
		return out, err
	}
	var stored *api.StoredObject
	size, checksum := sizeOf(from.StoredObject), from.Object.Checksum
	algorithm := cmp.Or(string(in.ChecksumAlgorithm), checksum.GetAlgorithm(), defaultAlgorithm)
	switch {
	case size > maxPutBytes:
		err = s3err.GetCopySourceObjectTooLargeErr(maxPutBytes)
	case size > backup.MaxSmallObject && len(from.Object.PartSizes) == 0 && algorithm == checksum.GetAlgorithm():
		o.Etag, o.Checksum = from.Object.Etag, checksum // so its bytes need not be read
		stored, err = r.put(&objects.Put{Object: o, Joined: []*api.StoredObject{from.StoredObject}})
	default:
		stored, err = r.sendRange(o, from, 0, size, algorithm)
	}
	if err != nil {
		return out, err
	}
	result := &s3response.CopyObjectResult{ETag: new(etagOf(stored)), LastModified: new(dateOf(stored)), ChecksumType: types.ChecksumTypeFullObject}
	setChecksum(result, o.Checksum)
	return s3response.CopyObjectOutput{
		CopyObjectResult: result, VersionId: new(newVersion(stored)), CopySourceVersionId: new(shownVersion(from.bucket, from.StoredObject)),
	}, nil
}

// describeCopy returns the new object, without its ETag and checksum.
func (r *request) describeCopy(in *s3response.CopyObjectInput, from *original) (o *api.Object, err error) {
	o = &api.Object{Key: []byte(*in.Key), Metadata: from.Object.Metadata, Headers: from.Object.Headers, Tags: from.Object.Tags}
	ontoItself := from.newest && from.bucket.Name == r.bucket.Name && string(from.Object.Key) == *in.Key
	if in.MetadataDirective == types.MetadataDirectiveReplace {
		o.Metadata, o.Headers = in.Metadata, headersOf([...]*string{
			in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.WebsiteRedirectLocation,
		})
		if err := r.addMetadataFromURL(o.Metadata); err != nil {
			return nil, err
		}
	} else if ontoItself {
		return nil, apiError(s3err.ErrInvalidCopyDest)
	} else if o.Headers != nil { // it always has a Content-Type
		o.Headers[redirectHeader] = *in.WebsiteRedirectLocation
	}
	sent, err := backend.ParseObjectTags(*in.Tagging)
	if in.TaggingDirective == types.TaggingDirectiveReplace {
		if o.Tags = sent; err != nil {
			return nil, err
		}
	}
	r.obeyOnceTag(sent)
	if o.Condition, err = r.condition(*in.Key); err != nil {
		return nil, err
	}
	return o, askProtection(o, in.ObjectLockMode, in.ObjectLockRetainUntilDate, in.ObjectLockLegalHoldStatus)
}

func (e *endpoint) UploadPartCopy(ctx context.Context, in *s3.UploadPartCopyInput) (s3response.CopyPartResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (s3response.CopyPartResult, error) {
		return untilStable(func() (s3response.CopyPartResult, error) { return r.copyPart(in) })
	})
}

func (r *request) copyPart(in *s3.UploadPartCopyInput) (out s3response.CopyPartResult, _ error) {
	upload, err := r.upload(*in.Key, *in.UploadId)
	if err != nil {
		return out, err
	}
	from, err := r.original(*in.CopySource, in.CopySourceIfModifiedSince, in.CopySourceIfUnmodifiedSince)
	if err != nil {
		return out, err
	}
	offset, length, err := backend.ParseCopySourceRange(sizeOf(from.StoredObject), *in.CopySourceRange)
	if errors.Is(err, s3err.GetInvalidArgExceedingRange(sizeOf(from.StoredObject))) {
		return out, s3err.GetInvalidRangeErr(*in.CopySourceRange, sizeOf(from.StoredObject))
	}
	if err != nil {
		return out, err
	}
	length = min(length, sizeOf(from.StoredObject)-offset) // the library counts a byte too many in a range without an end
	part, err := r.sendRange(partOf(upload, *in.PartNumber), from, offset, length, partAlgorithm(upload))
	if err != nil {
		return out, err
	}
	out = s3response.CopyPartResult{ETag: new(etagOf(part)), LastModified: dateOf(part), CopySourceVersionId: shownVersion(from.bucket, from.StoredObject)}
	setChecksum(&out, shownChecksum(upload, part))
	return out, nil
}
