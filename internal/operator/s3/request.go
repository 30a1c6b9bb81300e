package s3

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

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
	creations          singleflight.Group
	refusals           *refusals
}

func newEndpoint(life context.Context, config Config) *endpoint {
	refused, _ := lru.New[[2]string, signing](maxRefusals) // it fails only for a size below one
	return &endpoint{
		life: life, store: config.Store, logger: config.Logger, refusals: refused,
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
	// life is the endpoint's. For a write it also ends with the request, or when its sender hangs up.
	life context.Context
	end  context.CancelFunc
	// sender is nil for a read.
	sender *sender
	// bucket is the one in its address, once a call has needed that.
	bucket *objects.Bucket

	// urlMetadata has the names and values that came as arguments.
	urlMetadata [][2]string

	// takeOver sets these.
	encoding             types.EncodingType
	ifMatch, ifNoneMatch entityTags
}

type requestKey struct{}

// request returns that of a call. The first call looks up the key, and with it a bucket, which may be "".
func (e *endpoint) request(ctx context.Context, bucket string) (*request, error) {
	r := &request{endpoint: e, http: ctx.(*fasthttp.RequestCtx), life: e.life, end: func() {}}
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
	for _, step := range []func() error{r.checkCall, r.checkFraming, r.takeOver} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if !r.http.IsGet() && !r.http.IsHead() {
		r.sender = r.newSender()
		r.session.Sender = r.sender
		r.life, r.end = r.sender.whileWaiting(e.life)
	}
	r.http.SetUserValue(requestKey{}, r)
	return r, nil
}

// Close is called by the library once it has answered.
func (r *request) Close() error {
	r.end()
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
	if errors.Is(err, objects.ErrNoUpload) {
		err = s3err.GetNoSuchUploadErr(string(r.http.QueryArgs().Peek("uploadId")))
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
