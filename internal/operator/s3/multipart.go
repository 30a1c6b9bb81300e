package s3

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A multipart upload and each of its parts are objects in the cluster, so any endpoint can take its next request.

// uploadLife is how long an upload may stay open. Some clients never end one that has failed.
const uploadLife = 7 * 24 * time.Hour

func (e *endpoint) CreateMultipartUpload(ctx context.Context, in s3response.CreateMultipartUploadInput) (s3response.InitiateMultipartUploadResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.InitiateMultipartUploadResult, err error) {
		o := &api.Object{Kind: api.Object_UPLOAD, Key: []byte(*in.Key), Metadata: in.Metadata, Headers: headersOf([...]*string{
			in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.WebsiteRedirectLocation,
		})}
		if in.ChecksumAlgorithm != "" {
			o.Checksum = &api.Checksum{Algorithm: string(in.ChecksumAlgorithm), Type: string(in.ChecksumType)}
		}
		o.Tags, err = backend.ParseObjectTags(*in.Tagging)
		err = cmp.Or(err, r.addMetadataFromURL(o.Metadata))
		if err := cmp.Or(err, askProtection(o, in.ObjectLockMode, in.ObjectLockRetainUntilDate, in.ObjectLockLegalHoldStatus)); err != nil {
			return out, err
		}
		upload, err := r.put(&objects.Put{Object: o, Keep: &api.Span{Nanos: int64(uploadLife)}})
		if err != nil {
			return out, err
		}
		return s3response.InitiateMultipartUploadResult{Bucket: *in.Bucket, Key: *in.Key, UploadId: versionID(upload)}, nil
	})
}

// upload returns one that is open.
func (r *request) upload(key, uploadID string) (*api.StoredObject, error) {
	id, err := vault.ParseBackupID(uploadID)
	if err != nil {
		return nil, s3err.GetNoSuchUploadErr(uploadID)
	}
	upload, err := r.bucket.Find(r.life, nameOf(api.Object_UPLOAD, key), id[:])
	if err == nil && upload == nil {
		return nil, s3err.GetNoSuchUploadErr(uploadID)
	}
	return upload, err
}

func partOf(upload *api.StoredObject, number int32) *api.Object {
	return &api.Object{Kind: api.Object_PART, Key: upload.Object.Key, Upload: upload.Backup.Id, Part: uint32(number)}
}

// partAlgorithm returns that of the checksums which an upload's parts are stored with.
func partAlgorithm(upload *api.StoredObject) string {
	return cmp.Or(upload.Object.Checksum.GetAlgorithm(), defaultAlgorithm)
}

// shownChecksum returns a part's, if its upload has asked for checksums.
func shownChecksum(upload, part *api.StoredObject) *api.Checksum {
	if upload.Object.Checksum == nil {
		return nil
	}
	return part.Object.Checksum
}

func (e *endpoint) UploadPart(ctx context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (*s3.UploadPartOutput, error) {
		upload, err := r.upload(*in.Key, *in.UploadId)
		if err != nil {
			return nil, err
		}
		body := r.body(in, in.Body, *in.ContentLength, in.ChecksumAlgorithm)
		wanted, stated := upload.Object.Checksum, body.stated.GetAlgorithm()
		if wanted != nil && stated != wanted.Algorithm && (stated != "" || wanted.Type == composite) {
			return nil, s3err.GetChecksumTypeMismatchErr(types.ChecksumAlgorithm(wanted.Algorithm), types.ChecksumAlgorithm(cmp.Or(stated, "null")))
		}
		part, err := r.send(partOf(upload, *in.PartNumber), body, partAlgorithm(upload))
		if err != nil {
			return nil, err
		}
		out := &s3.UploadPartOutput{ETag: new(etagOf(part))}
		if shown := cmp.Or(stated, wanted.GetAlgorithm()); shown != "" {
			setChecksum(out, body.sum(shown))
		}
		return out, nil
	})
}

func (e *endpoint) AbortMultipartUpload(ctx context.Context, in *s3.AbortMultipartUploadInput) error {
	return doInBucket(ctx, e, *in.Bucket, func(r *request) error {
		upload, err := r.upload(*in.Key, *in.UploadId)
		if err != nil {
			return err
		}
		if in.IfMatchInitiatedTime != nil && !in.IfMatchInitiatedTime.Equal(dateOf(upload)) {
			return objects.ErrCondition
		}
		if err := r.bucket.AbortUpload(r.life, upload.Backup.Id); err != nil {
			return err
		}
		r.dropParts(upload.Backup.Id)
		return nil
	})
}

// dropParts removes those of an upload that has ended, in the background.
func (r *request) dropParts(upload []byte) {
	life, bucket := r.endpoint.life, r.bucket
	go func() { _ = bucket.DropParts(life, upload) }() // if not, the cluster does it
}

func (e *endpoint) ListParts(ctx context.Context, in *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.ListPartsResult, _ error) {
		upload, err := r.upload(*in.Key, *in.UploadId)
		if err != nil {
			return out, err
		}
		after, _ := strconv.Atoi(*in.PartNumberMarker) // the library has checked it, if there is one
		page, err := r.bucket.List(r.life, &api.ListObjectsRequest{
			Prefix: api.PartsOf(upload.Backup.Id), After: partOf(upload, int32(after)).Name(), Limit: uint32(*in.MaxParts),
		})
		owner, checksum := s3response.Owner{ID: r.owner()}, upload.Object.Checksum
		out = s3response.ListPartsResult{
			Bucket: *in.Bucket, Key: *in.Key, UploadID: *in.UploadId, Owner: owner, Initiator: s3response.Initiator(owner),
			ChecksumAlgorithm: types.ChecksumAlgorithm(checksum.GetAlgorithm()), ChecksumType: types.ChecksumType(checksum.GetType()),
			StorageClass: types.StorageClassStandard, PartNumberMarker: after, MaxParts: int(*in.MaxParts), IsTruncated: page.GetMore(),
		}
		for _, o := range page.GetObjects() {
			part := s3response.Part{PartNumber: int(o.Object.Part), LastModified: dateOf(o), ETag: etagOf(o), Size: sizeOf(o)}
			setChecksum(&part, shownChecksum(upload, o))
			out.Parts, out.NextPartNumberMarker = append(out.Parts, part), part.PartNumber
		}
		return out, err
	})
}
