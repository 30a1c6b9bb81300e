package s3

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxPutBytes bounds a put, a part and a copy, as at Amazon.
const maxPutBytes = 5 << 30

// storedHeaders come back with an object as they were sent. headersOf and describe go by their order.
var storedHeaders = [...]string{
	"Content-Type", "Content-Encoding", "Content-Disposition", "Content-Language", "Cache-Control", "Expires", redirectHeader,
}

// redirectHeader is the only one that a copy does not take over.
const redirectHeader = "X-Amz-Website-Redirect-Location"

func headersOf(values [len(storedHeaders)]*string) map[string]string {
	headers := map[string]string{}
	for i, value := range values {
		if aws.ToString(value) != "" {
			headers[storedHeaders[i]] = *value
		}
	}
	// This coding tells how the body was sent, and not what it is.
	if codings := headers["Content-Encoding"]; strings.Contains(codings, "aws-chunked") {
		own := slices.DeleteFunc(strings.Split(codings, ","), func(coding string) bool { return strings.TrimSpace(coding) == "aws-chunked" })
		headers["Content-Encoding"] = strings.TrimSpace(strings.Join(own, ","))
	}
	return headers
}

func (e *endpoint) PutObject(ctx context.Context, in s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.PutObjectOutput, err error) {
		if r.http.IsPost() {
			return out, notImplemented("Lockvault does not implement uploads from HTML forms.")
		}
		o := &api.Object{Key: []byte(*in.Key), Metadata: in.Metadata, Headers: headersOf([...]*string{
			in.ContentType, in.ContentEncoding, in.ContentDisposition, in.ContentLanguage, in.CacheControl, in.Expires, in.WebsiteRedirectLocation,
		})}
		o.Tags, err = backend.ParseObjectTags(*in.Tagging)
		if err := cmp.Or(err, r.addMetadataFromURL(o.Metadata)); err != nil {
			return out, err
		}
		if err := askProtection(o, in.ObjectLockMode, in.ObjectLockRetainUntilDate, in.ObjectLockLegalHoldStatus); err != nil {
			return out, err
		}
		r.obeyOnceTag(o.Tags)
		if o.Condition, err = r.condition(*in.Key); err != nil {
			return out, err
		}
		body := r.body(&in, in.Body, *in.ContentLength, in.ChecksumAlgorithm)
		stored, err := r.send(o, body, cmp.Or(body.stated.GetAlgorithm(), defaultAlgorithm))
		if err != nil {
			return out, err
		}
		out = s3response.PutObjectOutput{
			ETag: etagOf(stored), VersionID: newVersion(stored), Size: in.ContentLength, ChecksumType: types.ChecksumTypeFullObject,
		}
		setChecksum(&out, o.Checksum)
		return out, nil
	})
}

// send stores some content as a version or a part, with a checksum by an algorithm.
func (r *request) send(o *api.Object, body *content, algorithm string) (*api.StoredObject, error) {
	if body.size > maxPutBytes {
		return nil, s3err.GetEntityTooLargeErr(body.size, maxPutBytes)
	}
	if err := body.compute(algorithm); err != nil {
		return nil, err
	}
	done, err := r.awaitTurn(r.uploads, body.size)
	if err != nil {
		return nil, err
	}
	defer done()
	return r.put(&objects.Put{Object: o, Body: body, Size: body.size, Finish: func() error { return body.finish(o, algorithm) }})
}

// put stores any object. A version gets the lock and the hold that it asks for, or else its bucket's default lock.
func (r *request) put(put *objects.Put) (*api.StoredObject, error) {
	o := put.Object
	put.Began = r.http.Time()
	if err := checkKey(string(o.Key)); err != nil {
		return nil, err
	}
	if o.Kind != api.Object_VERSION {
		return r.bucket.Put(r.life, put)
	}
	put.Lock = r.bucket.DefaultLock()
	if o.LockUntil != 0 {
		put.Lock = objects.LockUntil(o.LockUntil)
	}
	stored, err := r.bucket.Put(r.life, put)
	return stored, r.unlessConflict(err)
}
