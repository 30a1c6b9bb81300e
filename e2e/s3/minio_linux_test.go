package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// These make the requests of mc and minio-go in which they differ from Amazon's clients.

func minioListsAndAsks(t *testing.T, _ *e2e.S3, east, west user) {
	require.Empty(t, codeOf(east.put("mirror/f", []byte("x"))))
	for _, kind := range []string{"list-type=2", "versions"} {
		require.Contains(t, west.ask("GET", "?metadata=true&prefix=mirror/&"+kind, "").body, "<Key>mirror/f<")
	}
	require.Equal(t, "x", west.ask("GET", "/mirror/f", "", "X-Amz-Tagging-Directive: ACCESS").body)

	request := west.newRequest("GET", "/mirror/f?attributes", []string{"X-Amz-Object-Attributes: ETag"})
	response, err := west.Options().HTTPClient.Do(west.sign(request, time.Now()))
	require.NoError(t, err)
	defer response.Body.Close()
	head, err := west.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("mirror/f")})
	require.NoError(t, err)
	require.Equal(t, head.LastModified.Format(http.TimeFormat), response.Header.Get("Last-Modified"))

	for setting, code := range map[string]string{"?policy": "NoSuchBucketPolicy", "?lifecycle": "NoSuchLifecycleConfiguration"} {
		absent := west.ask("GET", setting, "")
		require.Equal(t, 404, absent.status)
		require.Contains(t, absent.body, code)
		require.Equal(t, 403, west.send(west.newRequest("GET", setting, nil), "").status, "without a signature")
		require.Equal(t, 501, west.ask("PUT", setting, "{}").status)
		require.Equal(t, 501, west.ask("DELETE", setting, "").status)
	}
}

// putWithTrailer sends data in one signed chunk, with the checksum of stated, which ends in newline.
func (u user) putWithTrailer(key, data, stated, newline string) answer {
	now := time.Now().UTC()
	request := u.sign(u.newRequest("PUT", "/"+key, []string{
		payloadHeader + ": STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked",
		fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(data)), "X-Amz-Trailer: x-amz-checksum-crc32",
	}), now)
	mac := func(key []byte, text string) []byte {
		h := hmac.New(sha256.New, key)
		h.Write([]byte(text))
		return h.Sum(nil)
	}
	scope, secret := now.Format("20060102")+"/us-east-1/s3/aws4_request", []byte("AWS4"+u.credentials().SecretAccessKey)
	for part := range strings.SplitSeq(scope, "/") {
		secret = mac(secret, part)
	}
	_, last, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	sign := func(kind string, texts ...string) string {
		lines := []string{"AWS4-HMAC-SHA256-" + kind, now.Format("20060102T150405Z"), scope, last}
		for _, text := range texts {
			lines = append(lines, fmt.Sprintf("%x", sha256.Sum256([]byte(text))))
		}
		last = fmt.Sprintf("%x", mac(secret, strings.Join(lines, "\n")))
		return last
	}
	trailer := "x-amz-checksum-crc32:" + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(stated))))
	return u.send(request, fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n0;chunk-signature=%s\r\n%s%sx-amz-trailer-signature:%s\r\n\r\n",
		len(data), sign("PAYLOAD", "", data), data, sign("PAYLOAD", "", ""), trailer, newline, sign("TRAILER", trailer+"\n")))
}

func minioSignsTrailers(t *testing.T, _ *e2e.S3, east, west user) {
	likeATrailer := "\n\r\nx-amz-trailer-signature:" + strings.Repeat("0", 64) + "\r\n\r\n"
	for _, newline := range []string{"\n\r\n", "\r\n"} {
		for _, data := range []string{"x", likeATrailer, strings.Repeat(likeATrailer, 20_000)} {
			stored := east.putWithTrailer("trailed", data, data, newline)
			require.Equal(t, 200, stored.status, stored.body)
			require.Contains(t, east.putWithTrailer("trailed", "other", data, newline).body, "BadDigest")
			west.requireHas("trailed", []byte(data))
		}
	}
}
