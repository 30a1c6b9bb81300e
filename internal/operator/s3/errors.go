package s3

import (
	"errors"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
)

func apiError(code s3err.ErrorCode) s3err.APIError { return s3err.GetAPIError(code) }

func notImplemented(why string) error {
	return s3err.APIError{Code: "NotImplemented", HTTPStatusCode: http.StatusNotImplemented, Description: why}
}

var errGovernance = notImplemented("Lockvault does not implement GOVERNANCE mode, since nobody can bypass its locks. Use COMPLIANCE mode.")

var errNoLifecycle = s3err.APIError{
	Code: "NoSuchLifecycleConfiguration", HTTPStatusCode: http.StatusNotFound, Description: "The lifecycle configuration does not exist.",
}

// answers says what each kind of the cluster's errors is in S3. Any other is an InternalError.
var answers = map[vault.Kind]s3err.APIError{
	vault.Invalid:     {Code: "InvalidArgument", HTTPStatusCode: http.StatusBadRequest},
	vault.Locked:      {Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden},
	vault.Denied:      {Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden},
	vault.Full:        {Code: "QuotaExceeded", HTTPStatusCode: http.StatusForbidden},
	vault.Unavailable: {Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable},
	vault.Stale:       {Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable},
	vault.Busy:        {Code: "SlowDown", HTTPStatusCode: http.StatusServiceUnavailable},
	// Something that the request had found has gone since. Its key may well have a newer version.
	vault.NotFound: {Code: "SlowDown", HTTPStatusCode: http.StatusServiceUnavailable},
}

// answerTo returns what an S3 client is told of an error.
func answerTo(err error) s3err.S3Error {
	if own, ok := errors.AsType[s3err.S3Error](err); ok {
		return own
	}
	switch {
	case errors.Is(err, objects.ErrNoBucket):
		return apiError(s3err.ErrNoSuchBucket)
	case errors.Is(err, objects.ErrNotEmpty):
		return apiError(s3err.ErrBucketNotEmpty)
	case errors.Is(err, objects.ErrCondition):
		return apiError(s3err.ErrPreconditionFailed)
	}
	answer, known := answers[vault.KindOf(err)]
	if !known {
		answer = apiError(s3err.ErrInternalError)
	}
	answer.Description = err.Error()
	return answer
}
