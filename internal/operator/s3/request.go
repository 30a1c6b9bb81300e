package s3

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
)

const (
	// Uploads may have transferBudget bytes under way together, and so may downloads. Each counts for mostBuffered at most.
	transferBudget, mostBuffered = 2 << 30, 32 << 20
	// turnPatience is how long a transfer waits for its share.
	turnPatience = 30 * time.Second
)

// endpoint is the library's back end. A call that it lacks is answered with NotImplemented.
type endpoint struct {
	backend.BackendUnsupported
	life               context.Context
	store              *objects.Store
	logger             *slog.Logger
	uploads, downloads *semaphore.Weighted
}

func newEndpoint(life context.Context, config Config) *endpoint {
	return &endpoint{
		life: life, store: config.Store, logger: config.Logger,
		uploads: semaphore.NewWeighted(transferBudget), downloads: semaphore.NewWeighted(transferBudget),
	}
}

func (*endpoint) String() string { return "Lockvault" }

// StoresDotSegmentKeys says that keys such as "a/../b" are names like any other.
func (*endpoint) StoresDotSegmentKeys() bool { return true }

// request is one HTTP request, for which the library may make several calls to the back end.
// The library reuses its memory afterwards, that of the strings which it passes included.
type request struct {
	*endpoint
	http    *fasthttp.RequestCtx
	session *objects.Session
	// bucket is the one in its address, once a call has needed that.
	bucket *objects.Bucket

	// takeOver sets these.
	encoding             types.EncodingType
	ifMatch, ifNoneMatch string
}

type requestKey struct{}

// request returns that of a call. The first call looks up the key, and with it a bucket, which may be "".
func (e *endpoint) request(ctx context.Context, bucket string) (*request, error) {
	r := &request{endpoint: e, http: ctx.(*fasthttp.RequestCtx)}
	if known, ok := r.http.UserValue(requestKey{}).(*request); ok {
		return known, nil
	}
	account, signed := r.http.UserValue(string(utils.ContextKeyAccount)).(auth.Account)
	if !signed {
		return nil, apiError(s3err.ErrAccessDenied)
	}
	var err error
	if r.session, err = e.store.Open(e.life, account.Access, bucket); err != nil {
		return nil, err
	}
	if r.session == nil {
		return nil, s3err.GetInvalidAccessKeyIdErr(account.Access)
	}
	if err := cmp.Or(r.checkCall(), r.checkHeaders(), r.takeOver()); err != nil {
		return nil, err
	}
	r.http.SetUserValue(requestKey{}, r)
	return r, nil
}

// bareArguments are those that a served call's query may have without a value.
var bareArguments = []string{
	// These say which call it is.
	"acl", "attributes", "delete", "legal-hold", "location", "object-lock", "retention", "tagging", "uploads", "versioning", "versions",
	// These may just be empty.
	"bucket-region", "continuation-token", "delimiter", "encoding-type", "fetch-owner", "key-marker", "marker",
	"max-buckets", "max-keys", "max-parts", "max-uploads", "part-number-marker", "partNumber", "prefix", "start-after",
	"upload-id-marker", "uploadId", "version-id-marker", "versionId",
	"response-cache-control", "response-content-disposition", "response-content-encoding", "response-content-language",
	"response-content-type", "response-expires",
}

// checkCall refuses a call that is not served. S3 names a call by a bare argument, as in "PUT /bucket/key?encryption".
// The library passes over one that it does not know, and would take that for a put of the object (N89).
func (r *request) checkCall() error {
	for name, value := range r.http.QueryArgs().All() {
		if len(name) > 0 && len(value) == 0 && !slices.Contains(bareArguments, string(name)) && !isHeader(name) {
			return notImplemented(fmt.Sprintf("Lockvault does not implement the call %.64q.", name))
		}
	}
	return nil
}

// isHeader reports whether an argument stands for a header, as in a presigned URL.
func isHeader(argument []byte) bool { return bytes.HasPrefix(bytes.ToLower(argument), []byte("x-")) }

// limitedHeaders ask for what an endpoint cannot do, unless they have one of these values. The library would pass over them.
var limitedHeaders = map[string][]string{
	"x-amz-acl":                    {"private", "bucket-owner-full-control"},
	"x-amz-storage-class":          {"STANDARD"},
	"x-amz-server-side-encryption": {"AES256"},

	"x-amz-server-side-encryption-customer-algorithm":             nil,
	"x-amz-copy-source-server-side-encryption-customer-algorithm": nil,

	"x-amz-grant-full-control": nil, "x-amz-grant-read": nil, "x-amz-grant-read-acp": nil, "x-amz-grant-write": nil,
	"x-amz-grant-write-acp": nil, "x-amz-mfa": nil, "x-amz-write-offset-bytes": nil,
}

func (r *request) checkHeaders() error {
	for name, allowed := range limitedHeaders {
		if value := r.header(name); value != "" && !slices.Contains(allowed, value) {
			return s3err.GetNotImplementedErr(name, "Lockvault does not implement what this header asks for.")
		}
	}
	return nil
}

func (r *request) header(name string) string { return string(r.http.Request.Header.Peek(name)) }

// signed runs a call that needs a key, and turns its error into S3's.
func signed[Out any](ctx context.Context, e *endpoint, bucket string, call func(*request) (Out, error)) (out Out, _ error) {
	r, err := e.request(ctx, bucket)
	if err == nil {
		out, err = call(r)
	}
	if err == nil {
		return out, nil
	}
	answer := answerTo(err)
	if answer.StatusCode() == http.StatusInternalServerError {
		e.logger.Warn("a request failed", "bucket", bucket, "error", err)
	}
	return out, answer
}

// inBucket is signed for a call that needs the bucket to exist.
func inBucket[Out any](ctx context.Context, e *endpoint, bucket string, call func(*request) (Out, error)) (Out, error) {
	return signed(ctx, e, bucket, func(r *request) (out Out, err error) {
		if r.bucket, err = r.session.Bucket(r.life, bucket); err != nil {
			return out, err
		}
		return call(r)
	})
}

// doInBucket is inBucket for a call without a result.
func doInBucket(ctx context.Context, e *endpoint, bucket string, call func(*request) error) error {
	_, err := inBucket(ctx, e, bucket, func(r *request) (struct{}, error) { return struct{}{}, call(r) })
	return err
}

// awaitTurn returns once a transfer of some size fits in a budget. Call done when it is over.
func (e *endpoint) awaitTurn(budget *semaphore.Weighted, size int64) (done func(), _ error) {
	share := min(max(size, 0), mostBuffered)
	if size == unknownSize {
		share = mostBuffered
	}
	ctx, cancel := context.WithTimeout(e.life, turnPatience)
	defer cancel()
	if budget.Acquire(ctx, share) != nil {
		return nil, vault.Errorf(vault.Busy, "this endpoint has too many transfers under way")
	}
	return func() { budget.Release(share) }, nil
}
