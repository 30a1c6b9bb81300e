package s3

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// These tests make requests that the SDK cannot.

const unsigned, payloadHeader = "UNSIGNED-PAYLOAD", "X-Amz-Content-Sha256"

var signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })

type answer struct {
	status     int
	etag, body string
}

func (u user) credentials() aws.Credentials {
	key, err := u.Options().Credentials.Retrieve(u.t.Context())
	require.NoError(u.t, err)
	return key
}

// newRequest takes what follows the bucket's name in the URL, and headers as "Name: value".
func (u user) newRequest(method, target string, headers []string) *http.Request {
	request, err := http.NewRequestWithContext(u.t.Context(), method, "http://"+u.Address+"/"+*bucket+target, nil)
	require.NoError(u.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	return request
}

func (u user) sign(request *http.Request, now time.Time) *http.Request {
	payload := cmp.Or(request.Header.Get(payloadHeader), unsigned)
	request.Header.Set(payloadHeader, payload)
	require.NoError(u.t, signer.SignHTTP(u.t.Context(), u.credentials(), request, payload, "s3", "us-east-1", now))
	return request
}

func (u user) send(request *http.Request, body string) answer {
	if body != "" {
		request.Body, request.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	}
	response, err := u.Options().HTTPClient.Do(request)
	require.NoError(u.t, err)
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	require.NoError(u.t, err)
	return answer{response.StatusCode, response.Header.Get("ETag"), string(got)}
}

func (u user) ask(method, target, body string, headers ...string) answer {
	return u.send(u.sign(u.newRequest(method, target, headers), time.Now()), body)
}

func (u user) putPresigned(target, body string, headers ...string) answer {
	request := u.newRequest(http.MethodPut, target+"&X-Amz-Expires=600", headers)
	signed, _, err := signer.PresignHTTP(u.t.Context(), u.credentials(), request, unsigned, "s3", "us-east-1", time.Now())
	require.NoError(u.t, err)
	request.URL, err = url.Parse(signed)
	require.NoError(u.t, err)
	return u.send(request, body)
}

func listingNamesNoOtherKey(t *testing.T, _ *e2e.S3, east, west user) {
	for _, key := range []string{"odd/a\x1b<", "odd/b\x01/c", "odd/d\uffff", "odd/e\ufffd"} {
		require.Empty(t, codeOf(east.put(key, nil)))
	}
	for _, kind := range []string{"", "&list-type=2", "&versions"} {
		listed := west.ask("GET", "?prefix=odd/&delimiter=/"+kind, "").body
		for _, element := range []string{"<Key>odd/a&#x1b;&lt;<", "<Prefix>odd/b&#x1;/<", "<Key>odd/d&#xffff;<", "<Key>odd/e\ufffd<"} {
			require.Contains(t, listed, element)
		}
		require.Contains(t, west.ask("GET", "?prefix=odd/&encoding-type=url"+kind, "").body, "<Key>odd/a%1B%3C<")
	}
	require.Contains(t, west.ask("GET", "?prefix=odd/&delimiter=/&max-keys=1", "").body, "<NextMarker>odd/a&#x1b;&lt;<")
}

func unobeyedIsRefused(t *testing.T, _ *e2e.S3, east, west user) {
	const longAgo = "If-Unmodified-Since: Mon, 01 Jan 2024 00:00:00 GMT"
	require.Empty(t, codeOf(east.put("only", []byte("copy"))))
	for _, request := range [][]string{
		{"DELETE", "?legal-hold"}, {"DELETE", "?retention"}, {"DELETE", "?acl"}, {"DELETE", "?uploads"}, {"DELETE", "?versionid=1"},
		{"PUT", "?versioning"}, {"PUT", "?attributes"}, {"PUT", "?versionId=null"},
		{"DELETE", "", longAgo}, {"DELETE", "", "If-None-Match: *"}, {"PUT", "", longAgo},
		{"PUT", "", "Content-Range: bytes 4-7/8"}, {"PUT", "", "X-Amz-Rename-Source: other"},
		{"PUT", "", "X-Amz-Trailer: x-amz-checksum-crc32"},
	} {
		body := map[string]string{"PUT": "<x/>"}[request[0]]
		require.Equal(t, 501, east.ask(request[0], "/only"+request[1], body, request[2:]...).status, request)
	}
	require.Equal(t, 400, east.ask("PUT", "/only", "", "X-Amz-Copy-Source: ").status)
	require.Equal(t, 501, east.ask("PUT", "/summed", "", "X-Amz-Copy-Source: db-1/only", "X-Amz-Checksum-Crc32: AAAAAQ==").status)
	west.requireHas("only", []byte("copy"))
}

func argumentsCountAsHeaders(t *testing.T, _ *e2e.S3, east, west user) {
	const ofData = "&x-amz-checksum-crc32=rfPzYw%3D%3D"
	for argument, status := range map[string]int{
		"x-amz-copy-source=db-1/other": 501, "x-amz-server-side-encryption=aws:kms": 501,
		"x-amz-checksum-crc32=AAAAAQ%3D%3D": 400, "x-amz-meta-a=b%0D%0Ac:d": 400,
	} {
		require.Equal(t, status, east.putPresigned("/url?"+argument, "data").status, argument)
	}
	require.Equal(t, "NoSuchKey", codeOf(west.get("url")))
	require.Equal(t, 200, east.putPresigned("/js?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32", "data").status)
	until := time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	stored := east.putPresigned("/url?X-Amz-Meta-Ward=7&x-amz-object-lock-legal-hold=ON&x-amz-object-lock-mode=COMPLIANCE"+
		"&x-amz-object-lock-retain-until-date="+until.Format(time.RFC3339)+ofData, "data")
	require.Equal(t, 200, stored.status, stored.body)
	got, err := west.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("url")})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"ward": "7"}, got.Metadata)
	require.EqualValues(t, "ON", got.ObjectLockLegalHoldStatus)
	require.Equal(t, &until, got.ObjectLockRetainUntilDate)
}

func presignedDocumentsFitTheirHash(t *testing.T, _ *e2e.S3, east, west user) {
	const tags = "<Tagging><TagSet><Tag><Key>ward</Key><Value>7</Value></Tag></TagSet></Tagging>"
	hash := fmt.Sprintf("%s: %x", payloadHeader, sha256.Sum256([]byte(tags)))
	require.Empty(t, codeOf(east.put("hashed", nil)))
	require.Equal(t, 200, east.putPresigned("/hashed?tagging", tags, hash).status)
	require.Equal(t, 400, east.putPresigned("/hashed?tagging", strings.Replace(tags, "7", "8", 1), hash).status)
	require.Contains(t, west.ask("GET", "/hashed?tagging", "").body, "<Value>7<")
}

func conditionsAreHTTPs(t *testing.T, _ *e2e.S3, east, west user) {
	old := east.ask("PUT", "/if", "old old").etag
	now := east.ask("PUT", "/if", "new new").etag
	for _, c := range []struct {
		method  string
		headers []string
		status  int
	}{
		{"GET", []string{"Range: bytes=4-", "If-Range: " + old}, 200},
		{"GET", []string{"Range: bytes=4-", "If-Range: W/" + now}, 200},
		{"GET", []string{"Range: bytes=4-", "If-Range: " + now}, 206},
		{"GET", []string{"If-Match: " + old + ", " + now}, 200},
		{"GET", []string{"If-None-Match: " + old + ", W/" + now}, 304},
		{"PUT", []string{"If-None-Match: " + old + ", " + now}, 412},
		{"PUT", []string{"If-None-Match: " + old, "If-None-Match: " + now}, 412},
		{"PUT", []string{"If-Match: W/" + now}, 412},
		{"PUT", []string{`If-Match: ""`}, 412},
		{"DELETE", []string{`If-Match: ""`}, 412},
		{"PUT", []string{"X-Amz-Copy-Source: db-1/if", "X-Amz-Copy-Source-If-None-Match: " + old + ", " + now}, 412},
		{"PUT", []string{"If-Match: " + old + ", " + now}, 200},
	} {
		require.Equal(t, c.status, west.ask(c.method, "/if", "", c.headers...).status, c)
	}
}

func signedChunksMustEnd(t *testing.T, _ *e2e.S3, east, west user) {
	data := strings.Repeat("a", 60_000)
	put := func(chunks ...string) int {
		now := time.Now()
		request := east.sign(east.newRequest("PUT", "/chunked", []string{
			payloadHeader + ": STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "Content-Encoding: aws-chunked", fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(data)),
		}), now)
		authorization := request.Header.Get("Authorization")
		seed, err := hex.DecodeString(authorization[len(authorization)-2*sha256.Size:])
		require.NoError(t, err)
		stream := v4.NewStreamSigner(east.credentials(), "s3", "us-east-1", seed)
		var body strings.Builder
		for _, chunk := range chunks {
			signature, err := stream.GetSignature(t.Context(), nil, []byte(chunk), now)
			require.NoError(t, err)
			fmt.Fprintf(&body, "%x;chunk-signature=%x\r\n%s\r\n", len(chunk), signature, chunk)
		}
		if len(chunks) == 1 {
			return east.send(request, strings.TrimSuffix(body.String(), "a\r\n")+"X").status
		}
		return east.send(request, body.String()).status
	}
	require.Equal(t, 400, put(data), "spoilt, and cut off where its data ends")
	require.Equal(t, "NoSuchKey", codeOf(west.get("chunked")))
	require.Equal(t, 200, put(data, ""))
	west.requireHas("chunked", []byte(data))
}
