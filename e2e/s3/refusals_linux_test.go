package s3

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/e2e"
)

// sendParts returns the request that completes their upload.
func (u user) sendParts(in *s3.CreateMultipartUploadInput, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	upload, err := u.CreateMultipartUpload(u.t.Context(), in)
	require.NoError(u.t, err)
	var sent types.CompletedMultipartUpload
	for i, data := range parts {
		part := &s3.UploadPartInput{Bucket: in.Bucket, Key: in.Key, UploadId: upload.UploadId, PartNumber: new(int32(i + 1)), Body: bytes.NewReader(data)}
		out, err := u.UploadPart(u.t.Context(), part)
		require.NoError(u.t, err)
		sent.Parts = append(sent.Parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: out.ETag})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: in.Bucket, Key: in.Key, UploadId: upload.UploadId, MultipartUpload: &sent}
}

func rightRequestsAreTaken(t *testing.T, s *e2e.S3, east, west user) {
	ctx, tight := t.Context(), new("db-tight")
	require.Empty(t, codeOf(east.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: tight})))
	s.OK("quota", "set", "s3:db-tight", "14MiB")
	var completions []*s3.CompleteMultipartUploadInput
	for seed := range uint64(2) {
		begin := &s3.CreateMultipartUploadInput{Bucket: tight, Key: new(fmt.Sprint("fits-", seed))}
		completions = append(completions, east.sendParts(begin, e2e.RandomBytes(60+seed, 5<<20), e2e.RandomBytes(70+seed, 1<<20)))
	}
	var together errgroup.Group
	for _, completion := range completions {
		together.Go(func() error {
			_, err := west.CompleteMultipartUpload(ctx, completion)
			return err
		})
	}
	require.NoError(t, together.Wait())
	put := func(size int) string {
		return codeOf(east.PutObject(ctx, &s3.PutObjectInput{Bucket: tight, Key: new("more"), Body: bytes.NewReader(e2e.RandomBytes(8, size))}))
	}
	require.Empty(t, put(1<<20))
	require.Equal(t, "QuotaExceeded", put(3<<20))

	require.Empty(t, codeOf(east.put("whole", []byte("0123456789"))))
	open := east.sendParts(&s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("tail")})
	part, err := east.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: open.Key, UploadId: open.UploadId, PartNumber: new(int32(1)), CopySource: new("db-1/whole"), CopySourceRange: new("bytes=5-"),
	})
	require.NoError(t, err)
	open.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}
	require.Empty(t, codeOf(east.CompleteMultipartUpload(ctx, open)))
	west.requireHas("tail", []byte("56789"))
}

func refusalWaitsForItsBody(t *testing.T, _ *e2e.S3, east, _ user) {
	const size = 64 << 20 // more than the sockets hold
	request := east.sign(east.newRequest("PUT", "-missing/key", nil), time.Now())
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(make([]byte, size))), size
	conn, err := net.Dial("tcp", east.Address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusNotFound, response.StatusCode)
}

func tagSavesAKeyOnce(t *testing.T, _ *e2e.S3, east, west user) {
	ctx, segment := t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("segment"), Tagging: new("lockvault=once")}
	first, second := east.sendParts(segment, []byte("real")), west.sendParts(segment, []byte("clone"))
	require.Empty(t, codeOf(east.CompleteMultipartUpload(ctx, first)))
	require.Equal(t, "PreconditionFailed", codeOf(west.CompleteMultipartUpload(ctx, second)))
	require.Equal(t, "PreconditionFailed", codeOf(west.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: segment.Key, Tagging: segment.Tagging})))
	require.Empty(t, codeOf(east.put("staged", []byte("clone"))))
	for _, directive := range []string{"COPY", "REPLACE"} {
		copied := west.ask("PUT", "/segment", "", "X-Amz-Copy-Source: db-1/staged", "X-Amz-Tagging-Directive: "+directive, "X-Amz-Tagging: lockvault=once")
		require.Equal(t, 412, copied.status, directive)
	}
	require.Empty(t, codeOf(west.CompleteMultipartUpload(ctx, first)), "a repeat")
	west.requireHas("segment", []byte("real"))
}
