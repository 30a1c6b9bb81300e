package s3

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/text/encoding/charmap"

	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// blockBytes of an object are read before the answer starts, and then written at a time.
const blockBytes = 256 << 10

func (e *endpoint) GetObject(ctx context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (*s3.GetObjectOutput, error) {
		return untilStable(func() (*s3.GetObjectOutput, error) { return r.get(in, true) })
	})
}

func (e *endpoint) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (*s3.HeadObjectOutput, error) {
		got, err := r.get(&s3.GetObjectInput{
			Key: in.Key, VersionId: in.VersionId, Range: in.Range, PartNumber: in.PartNumber, ChecksumMode: in.ChecksumMode,
			IfModifiedSince: in.IfModifiedSince, IfUnmodifiedSince: in.IfUnmodifiedSince,
		}, false)
		if got == nil {
			return nil, err
		}
		out := &s3.HeadObjectOutput{
			ETag: got.ETag, LastModified: got.LastModified, VersionId: got.VersionId, DeleteMarker: got.DeleteMarker,
			AcceptRanges: got.AcceptRanges, ContentLength: got.ContentLength, ContentRange: got.ContentRange, PartsCount: got.PartsCount,
			ContentType: got.ContentType, ContentEncoding: got.ContentEncoding, ContentDisposition: got.ContentDisposition,
			ContentLanguage: got.ContentLanguage, CacheControl: got.CacheControl, ExpiresString: got.ExpiresString,
			WebsiteRedirectLocation: got.WebsiteRedirectLocation, Metadata: got.Metadata, TagCount: got.TagCount,
			StorageClass: got.StorageClass, ChecksumType: got.ChecksumType, ObjectLockMode: got.ObjectLockMode,
			ObjectLockRetainUntilDate: got.ObjectLockRetainUntilDate, ObjectLockLegalHoldStatus: got.ObjectLockLegalHoldStatus,
		}
		setChecksum(out, checksumIn(got))
		return out, err
	})
}

// get answers a GET, or without its body a HEAD. Some errors come with headers.
func (r *request) get(in *s3.GetObjectInput, withBody bool) (*s3.GetObjectOutput, error) {
	o, err := r.find(r.bucket, *in.Key, aws.ToString(in.VersionId))
	if o == nil {
		r.http.Response.Header.Set("x-amz-delete-marker", "false")
		return nil, err
	}
	out := describe(r.bucket, o)
	if strings.Contains(r.header("User-Agent"), "Botocore") { // it sends headers in UTF-8, and reads them as Latin-1
		out.Metadata = inLatin1(out.Metadata)
	}
	if err != nil {
		if aws.ToString(in.VersionId) == "" {
			out.LastModified = nil // a key that is deleted has no date, though its marker has
		}
		return out, err
	}
	if err := backend.EvaluatePreconditions(etagOf(o), dateOf(o), backend.PreConditions{
		IfMatch: r.ifMatch.against(o), IfNoneMatch: r.ifNoneMatch.against(o), IfModSince: in.IfModifiedSince, IfUnmodeSince: in.IfUnmodifiedSince,
	}); err != nil {
		return out, err
	}
	asked := aws.ToString(in.Range)
	if !r.rangeApplies(o) {
		asked = ""
	}
	offset, length, ranged, err := backend.ParseObjectRange(sizeOf(o), asked)
	if in.PartNumber != nil {
		offset, length, err = partRange(o, *in.PartNumber)
		ranged, out.PartsCount = length > 0, countOf(len(o.Object.PartSizes))
	}
	if err != nil {
		return nil, err
	}
	out.ContentLength = &length
	if ranged {
		out.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, sizeOf(o)))
	}
	if checksum := checksumOf(o, in.PartNumber, length); checksum != nil && in.ChecksumMode == types.ChecksumModeEnabled {
		out.ChecksumType = types.ChecksumType(checksum.Type)
		setChecksum(out, checksum)
	}
	if !withBody || length == 0 {
		return out, nil
	}
	d, err := r.download(r.bucket, o, offset, length)
	if err == nil {
		d.sendOn(r.http)
		out.Body = d
	}
	return out, err
}

// inLatin1 leaves a value as it is unless it is UTF-8, and Latin-1 has all its characters.
func inLatin1(metadata map[string]string) map[string]string {
	recoded := maps.Clone(metadata)
	for name, value := range metadata {
		if latin1, err := charmap.ISO8859_1.NewEncoder().String(value); err == nil {
			recoded[name] = latin1
		}
	}
	return recoded
}

// checksumOf returns that of a part or of a range of some length, or nil if that is not known. The part may be nil.
func checksumOf(o *api.StoredObject, part *int32, length int64) *api.Checksum {
	whole := o.Object.Checksum
	switch {
	case part != nil && int(*part) <= len(o.Object.PartChecksums):
		return &api.Checksum{Algorithm: whole.GetAlgorithm(), Type: whole.GetType(), Value: o.Object.PartChecksums[*part-1]}
	case length == sizeOf(o):
		return whole
	}
	return nil
}

// GetObjectAttributes gives the number of a version's parts, but does not list them.
func (e *endpoint) GetObjectAttributes(ctx context.Context, in *s3.GetObjectAttributesInput) (s3response.GetObjectAttributesResponse, error) {
	return inBucket(ctx, e, *in.Bucket, func(r *request) (out s3response.GetObjectAttributesResponse, _ error) {
		o, err := r.find(r.bucket, *in.Key, *in.VersionId)
		if o == nil {
			return out, err
		}
		out = s3response.GetObjectAttributesResponse{
			ETag: &o.Object.Etag, ObjectSize: new(sizeOf(o)), StorageClass: types.StorageClassStandard, LastModified: new(dateOf(o)),
			VersionId: new(shownVersion(r.bucket, o)), DeleteMarker: &o.Object.DeleteMarker,
			Checksum: &types.Checksum{ChecksumType: types.ChecksumType(o.Object.Checksum.GetType())},
		}
		setChecksum(out.Checksum, o.Object.Checksum)
		if count := countOf(len(o.Object.PartSizes)); count != nil {
			out.ObjectParts = &s3response.ObjectParts{PartsCount: count}
		}
		return out, err
	})
}

// mendAttributesDate gives the date of an object's attributes in HTTP's usual form. The library writes it in that of
// C's asctime, which MinIO's clients cannot read.
func mendAttributesDate(ctx fiber.Ctx) error {
	err := ctx.Next()
	if !ctx.Request().URI().QueryArgs().Has("attributes") {
		return err
	}
	if date, other := time.Parse(time.ANSIC, ctx.GetRespHeader(fiber.HeaderLastModified)); other == nil {
		ctx.Set(fiber.HeaderLastModified, date.Format(http.TimeFormat))
	}
	return err
}

// countOf returns a count for a header that is left out for none.
func countOf(n int) *int32 {
	if n == 0 {
		return nil
	}
	return new(int32(n))
}

// describe returns the headers that do not depend on the request.
func describe(b *objects.Bucket, o *api.StoredObject) *s3.GetObjectOutput {
	out := &s3.GetObjectOutput{
		ETag: new(etagOf(o)), LastModified: new(dateOf(o)), VersionId: new(shownVersion(b, o)), DeleteMarker: &o.Object.DeleteMarker,
		AcceptRanges: new("bytes"), StorageClass: types.StorageClassStandard, Metadata: o.Object.Metadata, TagCount: countOf(len(o.Object.Tags)),
	}
	for i, field := range [len(storedHeaders)]**string{
		&out.ContentType, &out.ContentEncoding, &out.ContentDisposition, &out.ContentLanguage, &out.CacheControl, &out.ExpiresString,
		&out.WebsiteRedirectLocation,
	} {
		*field = backend.GetPtrFromString(o.Object.Headers[storedHeaders[i]])
	}
	if until := lockedUntil(o); until != nil {
		out.ObjectLockMode, out.ObjectLockRetainUntilDate = types.ObjectLockModeCompliance, until
	}
	if len(o.Backup.Holds) > 0 {
		out.ObjectLockLegalHoldStatus = types.ObjectLockLegalHoldStatusOn
	}
	return out
}

// partRange returns where one of a version's parts lies. A version that was put whole is its own first part.
func partRange(o *api.StoredObject, number int32) (offset, length int64, _ error) {
	sizes := o.Object.PartSizes
	if len(sizes) == 0 {
		sizes = []int64{sizeOf(o)}
	}
	if int(number) > len(sizes) {
		return 0, 0, s3err.GetInvalidPartNumberRangeErr(int32(len(sizes)), number)
	}
	for _, size := range sizes[:number-1] {
		offset += size
	}
	return offset, sizes[number-1], nil
}

// download starts to read a range. It has the first block at once, since a failure after the headers can only cut the connection.
func (e *endpoint) download(b *objects.Bucket, o *api.StoredObject, offset, length int64) (*download, error) {
	done, err := e.awaitTurn(e.downloads, length)
	if err != nil {
		return nil, err
	}
	rest, err := b.Read(e.life, o, offset, length)
	if err != nil {
		done()
		return nil, err
	}
	d := &download{rest: rest, block: make([]byte, min(length, blockBytes)), end: sync.OnceFunc(func() {
		_ = rest.Close() // it never fails
		done()
	})}
	if _, err := io.ReadFull(rest, d.block); err != nil {
		d.end()
		return nil, err
	}
	d.all = io.MultiReader(bytes.NewReader(d.block), rest)
	return d, nil
}

// download gives its lease back with its last byte, so that it holds up no erasure afterwards.
type download struct {
	rest  objects.Reader
	all   io.Reader
	block []byte
	end   func()
}

func (d *download) Read(into []byte) (int, error) {
	n, err := d.all.Read(into)
	if err != nil {
		d.end()
	}
	return n, err
}

// WriteTo saves the library's copying by 4 KiB at a time.
func (d *download) WriteTo(w io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{d}, d.block)
}

// SupportsBodyWriteTo has the library call WriteTo.
func (*download) SupportsBodyWriteTo() bool { return true }

func (d *download) Close() error {
	d.end()
	return nil
}
