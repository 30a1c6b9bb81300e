package s3

import (
	"bytes"
	"context"
	"encoding/base64"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// listing is what the four calls that list by key ask for.
type listing struct {
	kind              api.Object_Kind
	versions          bool
	prefix, delimiter string
	// The page starts after this key, or after this version of it.
	afterKey, afterVersion string
	limit                  int32
}

// page is a listing's answer.
type page struct {
	objects  []*api.StoredObject
	prefixes []types.CommonPrefix
	more     bool
	// If there is more, the next page starts after these.
	lastKey, lastVersion string
}

func (r *request) list(l listing) (p page, _ error) {
	request := &api.ListObjectsRequest{
		Prefix: nameOf(l.kind, l.prefix), Delimiter: []byte(l.delimiter), After: nameOf(l.kind, l.afterKey),
		Versions: l.versions, Limit: uint32(l.limit),
	}
	var err error
	if request.AfterVersion, err = parseVersion(l.afterVersion); err != nil || l.limit == 0 {
		return p, err
	}
	reply, err := r.bucket.List(r.life, request)
	if err != nil {
		return p, err
	}
	p = page{objects: reply.Objects, more: reply.More}
	var last []byte
	for _, prefix := range reply.Prefixes {
		last = prefix[api.KindBytes:]
		p.prefixes = append(p.prefixes, types.CommonPrefix{Prefix: new(r.encode(string(last)))})
	}
	if !p.more {
		return p, nil
	}
	p.lastKey = string(last)
	if count := len(p.objects); count > 0 && bytes.Compare(p.objects[count-1].Object.Key, last) > 0 {
		p.lastKey, p.lastVersion = string(p.objects[count-1].Object.Key), versionID(p.objects[count-1])
		if r.bucket.Versioning != api.Bucket_NEVER { // "null" would lose its place if that version were deleted
			p.lastVersion = vault.BackupID(p.objects[count-1].Backup.Id).String()
		}
	}
	return p, nil
}

// encode returns a key as the request has asked for it. XML alone cannot carry every key.
func (r *request) encode(key string) string {
	if r.encoding == "" {
		return r.inXML(key)
	}
	return httpbinding.EscapePath(key, false)
}

// optional is encode for an element that is left out if it is empty.
func (r *request) optional(key string) *string { return backend.GetPtrFromString(r.encode(key)) }

func (r *request) contents(p page, owner *types.Owner) []s3response.Object {
	contents := make([]s3response.Object, len(p.objects))
	for i, o := range p.objects {
		checksum := o.Object.Checksum
		contents[i] = s3response.Object{
			Key: new(r.encode(string(o.Object.Key))), ETag: new(etagOf(o)), LastModified: new(dateOf(o)), Size: new(sizeOf(o)), Owner: owner,
			StorageClass: types.ObjectStorageClassStandard, ChecksumType: types.ChecksumType(checksum.GetType()),
			ChecksumAlgorithm: []types.ChecksumAlgorithm{types.ChecksumAlgorithm(checksum.GetAlgorithm())},
		}
	}
	return contents
}

func (r *request) listedOwner() *types.Owner {
	return &types.Owner{ID: new(r.owner()), DisplayName: &r.session.Key.Name}
}

func (e *endpoint) ListObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (s3response.ListObjectsResult, error) {
		p, err := r.list(listing{prefix: *in.Prefix, delimiter: *in.Delimiter, afterKey: *in.Marker, limit: *in.MaxKeys})
		prefix := *in.Prefix // boto3 decodes all of this answer but its prefix
		if !fitsXML(prefix) {
			prefix = r.encode(prefix)
		}
		return s3response.ListObjectsResult{
			Name: in.Bucket, EncodingType: r.encoding, Prefix: &prefix,
			Delimiter: r.optional(*in.Delimiter), Marker: new(r.encode(*in.Marker)), MaxKeys: in.MaxKeys,
			Contents: r.contents(p, r.listedOwner()), CommonPrefixes: p.prefixes, IsTruncated: &p.more, NextMarker: r.optional(p.lastKey),
		}, err
	})
}

func (e *endpoint) ListObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.ListObjectsV2Result, _ error) {
		// A token is the last key, encoded since XML cannot carry every key.
		token, err := base64.RawURLEncoding.DecodeString(*in.ContinuationToken)
		if err != nil {
			return out, s3err.GetInvalidArgumentErr(s3err.InvalidArgContinuationToken, *in.ContinuationToken)
		}
		p, err := r.list(listing{prefix: *in.Prefix, delimiter: *in.Delimiter, afterKey: max(string(token), *in.StartAfter), limit: *in.MaxKeys})
		var owner *types.Owner
		if *in.FetchOwner {
			owner = r.listedOwner()
		}
		out = s3response.ListObjectsV2Result{
			Name: in.Bucket, EncodingType: r.encoding, Prefix: new(r.encode(*in.Prefix)),
			Delimiter: r.optional(*in.Delimiter), StartAfter: r.optional(*in.StartAfter), MaxKeys: in.MaxKeys,
			Contents: r.contents(p, owner), CommonPrefixes: p.prefixes, KeyCount: new(int32(len(p.objects) + len(p.prefixes))),
			IsTruncated: &p.more, NextContinuationToken: backend.GetPtrFromString(base64.RawURLEncoding.EncodeToString([]byte(p.lastKey))),
		}
		if r.http.QueryArgs().Has("continuation-token") {
			out.ContinuationToken = in.ContinuationToken
		}
		return out, err
	})
}

func (e *endpoint) ListObjectVersions(ctx context.Context, in *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (s3response.ListVersionsResult, error) {
		p, err := r.list(listing{
			versions: true, prefix: *in.Prefix, delimiter: *in.Delimiter, afterKey: *in.KeyMarker, afterVersion: *in.VersionIdMarker, limit: *in.MaxKeys,
		})
		out := s3response.ListVersionsResult{
			Name: in.Bucket, EncodingType: r.encoding, Prefix: new(r.encode(*in.Prefix)),
			Delimiter: r.optional(*in.Delimiter), MaxKeys: in.MaxKeys,
			KeyMarker: new(r.encode(*in.KeyMarker)), VersionIdMarker: in.VersionIdMarker, CommonPrefixes: p.prefixes,
			IsTruncated: &p.more, NextKeyMarker: r.optional(p.lastKey), NextVersionIdMarker: backend.GetPtrFromString(p.lastVersion),
		}
		for i, c := range r.contents(p, r.listedOwner()) {
			o := p.objects[i]
			if o.Object.DeleteMarker {
				out.DeleteMarkers = append(out.DeleteMarkers, s3response.DeleteMarkerEntry{
					Key: c.Key, VersionId: new(versionID(o)), IsLatest: &o.Latest, LastModified: c.LastModified, Owner: c.Owner,
				})
				continue
			}
			out.Versions = append(out.Versions, s3response.ObjectVersion{
				Key: c.Key, VersionId: new(versionID(o)), IsLatest: &o.Latest, LastModified: c.LastModified, Owner: c.Owner, ETag: c.ETag, Size: c.Size,
				StorageClass: types.ObjectVersionStorageClassStandard, ChecksumAlgorithm: c.ChecksumAlgorithm, ChecksumType: c.ChecksumType,
			})
		}
		return out, err
	})
}

func (e *endpoint) ListMultipartUploads(ctx context.Context, in *s3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.ListMultipartUploadsResult, _ error) {
		if _, err := parseVersion(*in.UploadIdMarker); err != nil {
			return out, s3err.GetInvalidArgumentErr(s3err.InvalidArgUploadIdMarker, *in.UploadIdMarker)
		}
		p, err := r.list(listing{
			kind: api.Object_UPLOAD, versions: true, prefix: *in.Prefix, delimiter: *in.Delimiter,
			afterKey: *in.KeyMarker, afterVersion: *in.UploadIdMarker, limit: *in.MaxUploads,
		})
		out = s3response.ListMultipartUploadsResult{
			Bucket: *in.Bucket, EncodingType: string(r.encoding), Prefix: r.encode(*in.Prefix), Delimiter: r.encode(*in.Delimiter),
			KeyMarker: r.encode(*in.KeyMarker), UploadIDMarker: *in.UploadIdMarker,
			MaxUploads: int(*in.MaxUploads), IsTruncated: p.more, NextKeyMarker: r.encode(p.lastKey), NextUploadIDMarker: p.lastVersion,
		}
		for _, common := range p.prefixes {
			out.CommonPrefixes = append(out.CommonPrefixes, s3response.CommonPrefix{Prefix: *common.Prefix})
		}
		for _, o := range p.objects {
			owner, checksum := s3response.Owner{ID: r.owner()}, o.Object.Checksum
			out.Uploads = append(out.Uploads, s3response.Upload{
				Key: r.encode(string(o.Object.Key)), UploadID: versionID(o), Initiated: dateOf(o), Owner: owner, Initiator: s3response.Initiator(owner),
				ChecksumAlgorithm: types.ChecksumAlgorithm(checksum.GetAlgorithm()), ChecksumType: types.ChecksumType(checksum.GetType()),
				StorageClass: types.StorageClassStandard,
			})
		}
		return out, err
	})
}
