package s3

import (
	"bytes"
	"io"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// These see to it that a body counts only if it has ended as its headers have announced.

const payloadHeader = "X-Amz-Content-Sha256"

type unsizedKey struct{}

// admitUnsized lets in a put whose body has only HTTP's chunked coding to mark its end. The library demands a length,
// and does not hold a body to one of 0. The HTTP server has chosen how to read the body by now, and fails one that is cut.
func admitUnsized(ctx fiber.Ctx) error {
	const chunked = -1
	header := &ctx.Request().Header
	if header.IsPut() && header.ContentLength() == chunked && !utils.IsStreamingPayload(ctx.Get(payloadHeader)) {
		header.Set("Content-Length", "0")
		ctx.RequestCtx().SetUserValue(unsizedKey{}, true)
	}
	return ctx.Next()
}

// demandLastChunk hides the end of the HTTP body from the library's reader of signed chunks, which would pass that on as a
// clean end. Then it can end only at the last chunk, once it has checked every signature and the trailer.
func demandLastChunk(ctx fiber.Ctx) error {
	if strings.HasPrefix(ctx.Get(payloadHeader), "STREAMING-AWS4-") {
		body, streamed := utils.ContextKeyBodyStream.Get(ctx).(io.Reader)
		if !streamed {
			body = bytes.NewReader(ctx.Request().Body())
		}
		if strings.HasSuffix(ctx.Get(payloadHeader), "-TRAILER") {
			body = mendTrailer(body)
		}
		utils.ContextKeyBodyReader.Set(ctx, io.MultiReader(clientBody{body}, cutShort{}))
	}
	return ctx.Next()
}

type cutShort struct{}

func (cutShort) Read([]byte) (int, error) { return 0, apiError(s3err.ErrIncompleteBody) }

func (r *request) presigned() bool { return r.http.QueryArgs().Has("X-Amz-Signature") }

// checkFraming refuses a body whose chunks or trailer nothing would read.
func (r *request) checkFraming() error {
	payload := r.header(payloadHeader)
	chunked := utils.IsStreamingPayload(payload)
	if chunked && r.presigned() {
		return notImplemented("Lockvault does not take a body in aws-chunked coding at a presigned URL.")
	}
	announced := r.header("X-Amz-Trailer") != "" || strings.Contains(strings.ToLower(r.header("Trailer")), "x-amz-")
	if announced && (!chunked || !strings.HasSuffix(payload, "-TRAILER")) {
		return notImplemented("Lockvault reads a trailer only in a body whose x-amz-content-sha256 ends with -TRAILER.")
	}
	return nil
}

// checkPayloadHash returns a body that fails unless it fits x-amz-content-sha256. The library sees to that itself,
// except at a presigned URL.
func (r *request) checkPayloadHash(body io.Reader) io.Reader {
	if !r.statesUncheckedHash() {
		return body
	}
	checked, _ := utils.NewHashReader(body, r.header(payloadHeader), utils.HashTypeSha256Hex) // it fails only for an unknown type
	return checked
}

// checkDocumentHash is checkPayloadHash for a body that the library reads whole.
func (r *request) checkDocumentHash() error {
	if !r.statesUncheckedHash() {
		return nil
	}
	if length := r.http.Request.Header.ContentLength(); length == unknownSize || length > maxDocumentBytes {
		return notImplemented("At a presigned URL, Lockvault checks the hash of a document only if it has a length of 4 MiB at most.")
	}
	_, err := io.Copy(io.Discard, r.checkPayloadHash(bytes.NewReader(r.http.PostBody())))
	return err
}

const maxDocumentBytes = 4 << 20

func (r *request) statesUncheckedHash() bool {
	payload := r.header(payloadHeader)
	return r.presigned() && payload != "" && !utils.IsSpecialPayload(payload)
}
