package s3

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// The library passes over the arguments and headers that it does not know. It would take "DELETE /bucket/key?retention"
// for a delete of the object, and a put with a condition that it cannot judge for a plain put. So each request must fit
// one of the calls below, which list all that they obey. Any other is refused.

type target int

const (
	onService target = iota
	onBucket
	onObject
)

// call is one that an endpoint serves. Its lists are words, and a * stands for any ending.
type call struct {
	method string
	target target
	// names are the arguments that say which call it is, and arguments are the others that it may have.
	names, arguments string
	// headers are those that it obeys, beyond anyCallsHeaders and limitedHeaders.
	headers string
}

const (
	listArguments = "prefix delimiter encoding-type "
	readArguments = "versionId partNumber response-cache-control response-content-disposition response-content-encoding " +
		"response-content-language response-content-type response-expires"
	// With these, MinIO's clients offer to take metadata in a listing and tags in a read. They do without, as they must at Amazon.
	minioArgument, minioHeader = "metadata", " x-amz-tagging-directive"

	matchHeaders     = "if-match if-none-match "
	readHeaders      = matchHeaders + "if-modified-since if-unmodified-since if-range"
	bodyHeaders      = "x-amz-decoded-content-length x-amz-trailer "
	newObjectHeaders = "x-amz-meta-* x-amz-tagging x-amz-website-redirect-location " +
		"x-amz-object-lock-mode x-amz-object-lock-retain-until-date x-amz-object-lock-legal-hold "
	copySourceHeader = "x-amz-copy-source"
	copyHeaders      = copySourceHeader + " x-amz-copy-source-if-match x-amz-copy-source-if-none-match " +
		"x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since x-amz-source-expected-bucket-owner "
	// There are no locks in GOVERNANCE mode, so this one has nothing to bypass.
	bypassHeader = "x-amz-bypass-governance-retention "

	// anyCallsHeaders sign or describe a request, or offer what an endpoint need not take up.
	anyCallsHeaders = "x-amz-date x-amz-content-sha256 x-amz-security-token x-amz-expected-bucket-owner x-amz-request-payer " +
		"x-amz-user-agent x-amz-api-version x-amz-te x-amz-sdk-* x-amz-optional-object-attributes " +
		"x-amz-checksum-mode x-amz-checksum-type x-amz-checksum-algorithm"
	// signatureArguments are those of a presigned URL that stand for no header.
	signatureArguments = "x-amz-algorithm x-amz-credential x-amz-date x-amz-expires x-amz-signedheaders x-amz-signature x-amz-security-token"
)

var calls = []call{
	{http.MethodGet, onService, "", "prefix continuation-token max-buckets bucket-region", ""},

	{http.MethodPut, onBucket, "", "", "x-amz-bucket-object-lock-enabled x-amz-object-ownership"},
	{http.MethodPut, onBucket, "versioning", "", ""},
	{http.MethodPut, onBucket, "object-lock", "", "x-amz-bucket-object-lock-token"},
	{http.MethodDelete, onBucket, "", "", ""},
	{http.MethodPost, onBucket, "delete", "", bypassHeader},
	{http.MethodHead, onBucket, "", "", ""},
	{http.MethodGet, onBucket, "acl", "", ""},
	{http.MethodGet, onBucket, "location", "", ""},
	{http.MethodGet, onBucket, "versioning", "", ""},
	{http.MethodGet, onBucket, "object-lock", "", ""},
	{http.MethodGet, onBucket, "policy", "", ""},                                                         // there is none
	{http.MethodGet, onBucket, "lifecycle", "", ""},                                                      // likewise
	{http.MethodGet, onBucket, "", listArguments + "max-keys marker start-after continuation-token", ""}, // the library refuses the last two as S3 does
	{http.MethodGet, onBucket, "list-type", listArguments + "max-keys continuation-token start-after fetch-owner " + minioArgument, ""},
	{http.MethodGet, onBucket, "versions", listArguments + "max-keys key-marker version-id-marker " + minioArgument, ""},
	{http.MethodGet, onBucket, "uploads", listArguments + "max-uploads key-marker upload-id-marker", ""},

	{http.MethodGet, onObject, "", readArguments, readHeaders + minioHeader},
	{http.MethodHead, onObject, "", readArguments, readHeaders + minioHeader},
	{http.MethodGet, onObject, "attributes", "versionId", "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"},
	{http.MethodPut, onObject, "", "", matchHeaders + newObjectHeaders + bodyHeaders},
	{http.MethodPut, onObject, "", "", copyHeaders + matchHeaders + newObjectHeaders + "x-amz-metadata-directive x-amz-tagging-directive"},
	{http.MethodDelete, onObject, "", "versionId", bypassHeader + "if-match x-amz-if-match-last-modified-time x-amz-if-match-size"},
	{http.MethodGet, onObject, "tagging", "versionId", ""},
	{http.MethodPut, onObject, "tagging", "versionId", ""},
	{http.MethodDelete, onObject, "tagging", "versionId", ""},
	{http.MethodGet, onObject, "retention", "versionId", ""},
	{http.MethodPut, onObject, "retention", "versionId", bypassHeader},
	{http.MethodGet, onObject, "legal-hold", "versionId", ""},
	{http.MethodPut, onObject, "legal-hold", "versionId", ""},

	{http.MethodPost, onObject, "uploads", "", newObjectHeaders},
	{http.MethodPut, onObject, "uploadId partNumber", "", bodyHeaders},
	{http.MethodPut, onObject, "uploadId partNumber", "", copyHeaders + "x-amz-copy-source-range"},
	{http.MethodGet, onObject, "uploadId", "max-parts part-number-marker", ""},
	{http.MethodPost, onObject, "uploadId", "", matchHeaders + "x-amz-mp-object-size"},
	{http.MethodDelete, onObject, "uploadId", "", "x-amz-if-match-initiated-time"},
}

// limitedHeaders may come with any call if they have one of these values, which ask for what is so anyway.
var limitedHeaders = map[string][]string{
	"x-amz-acl":                    {"", "private", "bucket-owner-full-control"},
	"x-amz-storage-class":          {"", "STANDARD"},
	"x-amz-server-side-encryption": {"", "AES256"},
}

// listed reports whether a list has a word.
func listed(list, word string) bool {
	for entry := range strings.FieldsSeq(list) {
		if start, open := strings.CutSuffix(entry, "*"); entry == word || open && strings.HasPrefix(word, start) {
			return true
		}
	}
	return false
}

type routeKey struct{}

// noteRoute lets a request find out where the library's router has sent it.
func noteRoute(ctx fiber.Ctx) error {
	ctx.RequestCtx().SetUserValue(routeKey{}, ctx.Route)
	return ctx.Next()
}

func (r *request) target() target {
	switch path := r.http.UserValue(routeKey{}).(func() *fiber.Route)().Path; {
	case strings.Contains(path, "*"):
		return onObject
	case strings.Contains(path, ":bucket"):
		return onBucket
	}
	return onService
}

// checkCall refuses a request that asks for anything which would not be done.
func (r *request) checkCall() error {
	at := slices.IndexFunc(calls, r.isCall)
	if at < 0 {
		var names []string
		for name := range r.http.QueryArgs().All() {
			if isCallsArgument(string(name)) {
				names = append(names, string(name))
			}
		}
		return notImplemented(fmt.Sprintf("Lockvault does not implement this %s with the arguments %.200q.", r.http.Method(), strings.Join(names, " ")))
	}
	if err := r.takeHeadersFromURL(calls[at]); err != nil {
		return err
	}
	for name, value := range r.http.Request.Header.All() {
		if err := calls[at].checkHeader(strings.ToLower(string(name)), string(value)); err != nil {
			return err
		}
	}
	if calls[at].sendsObject() {
		return nil
	}
	return r.checkDocumentHash()
}

// isCallsArgument reports whether an argument bears on which call is made. Those that start with "x-amz-" stand for
// headers, and S3 leaves the others that start with "x-" to its clients.
func isCallsArgument(name string) bool {
	return name != "" && !strings.HasPrefix(strings.ToLower(name), "x-")
}

func (r *request) isCall(c call) bool {
	if c.method != string(r.http.Method()) || c.target != r.target() {
		return false
	}
	if r.http.IsPut() && listed(c.headers, copySourceHeader) != (r.header(copySourceHeader) != "") {
		return false
	}
	query := r.http.QueryArgs()
	for name := range strings.FieldsSeq(c.names) {
		if !query.Has(name) {
			return false
		}
	}
	for raw := range query.All() {
		if name := string(raw); isCallsArgument(name) && !listed(c.names, name) && !listed(c.arguments, name) {
			return false
		}
	}
	return true
}

// checkHeader takes a name in small letters.
func (c call) checkHeader(name, value string) error {
	asks := strings.HasPrefix(name, "x-amz-") || strings.HasPrefix(name, "if-") || name == "content-range"
	switch {
	case name == copySourceHeader && value == "":
		return vault.Errorf(vault.Invalid, "the header %s names no object", name)
	case isChecksumHeader(name) && !listed(c.headers, copySourceHeader): // a copy has no body that it could be of
		return nil
	case !asks, listed(c.headers, name), listed(anyCallsHeaders, name), slices.Contains(limitedHeaders[name], value):
		return nil
	}
	return s3err.GetNotImplementedErr(name, "Lockvault does not implement what this header asks for.")
}

func isChecksumHeader(name string) bool {
	algorithm, ok := strings.CutPrefix(name, "x-amz-checksum-")
	return ok && slices.Contains(types.ChecksumAlgorithm("").Values(), types.ChecksumAlgorithm(strings.ToUpper(algorithm)))
}

// takeHeadersFromURL turns the arguments that stand for headers into headers. The signature has covered them.
func (r *request) takeHeadersFromURL(c call) error {
	// The AWS SDK for JavaScript signs the checksum of no bytes into each URL, since it has no body yet.
	placeholder := string(r.http.QueryArgs().Peek("x-amz-checksum-crc32")) == "AAAAAA=="
	for raw, value := range r.http.QueryArgs().All() {
		name := strings.ToLower(string(raw))
		if !strings.HasPrefix(name, "x-amz-") || listed(signatureArguments, name) {
			continue
		}
		sent := r.header(name)
		if sent == string(value) || placeholder && listed("x-amz-checksum-crc32 x-amz-sdk-checksum-algorithm", name) {
			continue
		}
		if sent != "" || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(string(value)) {
			return vault.Errorf(vault.Invalid, "the argument %.64q is given twice, or is not valid as a header", name)
		}
		if c.readsEarly(name) {
			return s3err.GetNotImplementedErr(name, "Lockvault takes this only as a header, and not as an argument of the URL.")
		}
		r.http.Request.Header.SetBytesV(name, value)
		if label, isMetadata := strings.CutPrefix(name, "x-amz-meta-"); isMetadata {
			r.urlMetadata = append(r.urlMetadata, [2]string{label, string(value)})
		}
	}
	return nil
}

// sendsObject reports whether the body is that of an object or a part. Any other is a document in XML.
func (c call) sendsObject() bool { return listed(c.headers, "x-amz-trailer") }

// readsEarly reports whether the library has acted on a header, or on its absence, before the request gets here.
func (c call) readsEarly(name string) bool {
	checkedAlready := isChecksumHeader(name) && !c.sendsObject()
	return checkedAlready || listed(copySourceHeader+" x-amz-bucket-object-lock-enabled "+bodyHeaders, name)
}

// maxMetadataBytes bounds the names and values together, as at Amazon.
const maxMetadataBytes = 2 << 10

// addMetadataFromURL is needed since the library reads metadata only from the bytes of the headers that were sent.
func (r *request) addMetadataFromURL(metadata map[string]string) error {
	for _, pair := range r.urlMetadata {
		metadata[pair[0]] = pair[1]
	}
	size := 0
	for name, value := range metadata {
		size += len(name) + len(value)
	}
	if size > maxMetadataBytes {
		return s3err.GetMetadataTooLargeErr(size, maxMetadataBytes)
	}
	return nil
}
