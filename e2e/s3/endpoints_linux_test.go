package s3

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestEndpoints(t *testing.T) {
	s := startCluster(t, "--max-skew", "2s")
	atEast, atWest := s.Start("--site", "east"), s.Start("--site", "west")
	_, err := userOf(t, atWest, s.Key).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket, ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	run := func(name string, test func(t *testing.T, s *e2e.S3, east, west user)) {
		t.Run(name, func(t *testing.T) {
			inner := *s
			inner.Cluster = s.In(t)
			test(t, &inner, userOf(t, atEast, s.Key), userOf(t, atWest, s.Key))
		})
	}
	run("an upload outlives its endpoint", uploadOutlivesItsEndpoint)
	run("a bad body stores nothing", badBodyStoresNothing)
	run("a body needs no length", bodyNeedsNoLength)
	run("a part that is sent again replaces the first", resentPartReplacesTheFirst)
	run("metadata reads as it was written", metadataReadsAsWritten)
	run("N89 an unknown call is not taken for another", unknownCallsAreRefused)
	run("G5 a listing names no other key", listingNamesNoOtherKey)
	run("G6 what is not obeyed is refused", unobeyedIsRefused)
	run("Z15 MinIO's clients list and ask", minioListsAndAsks)
	run("Z15 minio-go signs trailers", minioSignsTrailers)
	run("G6 a URL's arguments count as headers", argumentsCountAsHeaders)
	run("F51 a document at a presigned URL fits its hash", presignedDocumentsFitTheirHash)
	run("G6 conditions are read as in HTTP", conditionsAreHTTPs)
	run("G7 signed chunks must reach their end", signedChunksMustEnd)
	run("G9 right requests are taken", rightRequestsAreTaken)
	run("G9 a refusal waits for its body", refusalWaitsForItsBody)
	run("G10 a tag saves a key once", tagSavesAKeyOnce)
	run("the cluster judges locks and holds", clusterJudgesLocks)
	run("a delete cuts a download off", deleteCutsDownloadOff)
	run("cases and quotas cover objects", casesAndQuotasCoverObjects)
	run("keys", keysAreLimited)
	run("wrong usage", wrongUsage)
	run("a site is away", siteIsAway)
}

func uploadOutlivesItsEndpoint(t *testing.T, s *e2e.S3, east, west user) {
	ctx, key, data := t.Context(), new("dumps/"+e2e.PrivateName), e2e.RandomBytes(1, 12<<20)
	doomed := userOf(t, s.Start(), s.Key)
	upload, err := doomed.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	var parts types.CompletedMultipartUpload
	for i, part := range slices.Collect(slices.Chunk(data, 5<<20)) {
		in := &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(i + 1)), Body: bytes.NewReader(part)}
		out, err := []user{doomed, east, west}[i].UploadPart(ctx, in)
		require.NoError(t, err)
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: in.PartNumber, ETag: out.ETag})
		doomed.Kill()
	}
	require.Empty(t, s.List())
	complete := &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &parts}
	first, err := east.CompleteMultipartUpload(ctx, complete)
	require.NoError(t, err)
	again, err := west.CompleteMultipartUpload(ctx, complete)
	require.NoError(t, err)
	require.Equal(t, first.VersionId, again.VersionId)
	west.requireHas(*key, data)
	require.Len(t, s.List("--source", "s3:db-1"), 1)
	require.True(t, string(data) == s.OK("cat", *first.VersionId, *key))
}

func badBodyStoresNothing(t *testing.T, _ *e2e.S3, east, west user) {
	ctx, key := t.Context(), new("bad")
	// The library reads the first 8 KiB before it calls the back end, and answers a cut there with a 500.
	for size, status := range map[int]string{100: " 500 ", 10_000: " 400 ", 3 << 20: " 400 "} {
		data := e2e.RandomBytes(2, size)
		wrong := &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(data), ChecksumCRC32: new("AAAAAA==")}
		require.Equal(t, "BadDigest", codeOf(east.PutObject(ctx, wrong)))
		wrong = &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(data), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA==")}
		require.Equal(t, "BadDigest", codeOf(east.PutObject(ctx, wrong)))
		require.Contains(t, sendByHand(east, *key, fmt.Sprint("Content-Length: ", size), data[:size-1], true), status)
		require.Equal(t, "NoSuchKey", codeOf(west.get(*key)))
	}
	require.Contains(t, sendByHand(east, *key, "Content-Length: 5", []byte("whole"), false), " 200 ")
	west.requireHas(*key, []byte("whole"))
}

func bodyNeedsNoLength(t *testing.T, _ *e2e.S3, east, west user) {
	const chunked, end = "Transfer-Encoding: chunked", "0\r\n\r\n"
	for _, size := range []int{0, 3, 3 << 20} {
		key, data := fmt.Sprint("unsized-", size), e2e.RandomBytes(5, size)
		var body []byte
		for chunk := range slices.Chunk(data, 100_000) {
			body = fmt.Appendf(body, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		for _, cut := range [][]byte{body, body[:len(body)/2]} {
			require.Contains(t, sendByHand(east, key, chunked, cut, true), " 400 ")
			require.Equal(t, "NoSuchKey", codeOf(west.get(key)))
		}
		require.Contains(t, sendByHand(east, key, chunked, append(body, end...), false), " 200 ")
		west.requireHas(key, data)
	}
}

func resentPartReplacesTheFirst(t *testing.T, _ *e2e.S3, east, west user) {
	ctx, key := t.Context(), new("resent")
	upload, err := east.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	send := func(text string) types.CompletedPart {
		in := &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1))}
		in.Body = bytes.NewReader([]byte(text))
		out, err := east.UploadPart(ctx, in)
		require.NoError(t, err)
		return types.CompletedPart{PartNumber: in.PartNumber, ETag: out.ETag}
	}
	complete := func(parts ...types.CompletedPart) string {
		return codeOf(east.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}))
	}
	first, second := send("first"), send("second")
	require.Equal(t, "InvalidPart", complete(second, first))
	require.Equal(t, "InvalidPartOrder", complete(second, second))
	require.Empty(t, complete(first, second))
	west.requireHas(*key, []byte("second"))
}

func metadataReadsAsWritten(t *testing.T, _ *e2e.S3, east, west user) {
	ctx, key, written := t.Context(), new("named"), map[string]string{"city": "Zürich", "name": "Łukasz"}
	require.Empty(t, codeOf(east.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Metadata: written})))
	for program, want := range map[string]map[string]string{"rclone": written, "Botocore": {"city": "Z\xfcrich", "name": "Łukasz"}} {
		got, err := west.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key}, func(o *s3.Options) { o.AppID = program })
		require.NoError(t, err)
		require.Equal(t, want, got.Metadata)
	}
}

func unknownCallsAreRefused(t *testing.T, _ *e2e.S3, east, west user) {
	ctx, key, empty := t.Context(), new("kept"), new("db-empty")
	require.Empty(t, codeOf(east.put(*key, []byte("data"))))
	require.Empty(t, codeOf(east.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: empty})))
	kms := &types.ObjectEncryptionMemberSSEKMS{Value: types.SSEKMSEncryption{KMSKeyArn: new("any")}}
	answers := []string{
		codeOf(east.UpdateObjectEncryption(ctx, &s3.UpdateObjectEncryptionInput{Bucket: bucket, Key: key, ObjectEncryption: kms})),
		codeOf(east.GetBucketAbac(ctx, &s3.GetBucketAbacInput{Bucket: empty})),
		codeOf(east.DeleteBucketMetadataConfiguration(ctx, &s3.DeleteBucketMetadataConfigurationInput{Bucket: empty})),
	}
	west.requireHas(*key, []byte("data"))
	require.Empty(t, codeOf(west.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: empty})))
	require.Equal(t, slices.Repeat([]string{"NotImplemented"}, len(answers)), answers)
}

// sendByHand makes a presigned put, with the bucket in the host's name and no checksum, and returns the answer.
// A body that is cut ends with the connection's sending side.
func sendByHand(u user, key, framing string, body []byte, cut bool) string {
	signed, err := s3.NewPresignClient(u.Client, s3.WithPresignClientFromClientOptions(func(o *s3.Options) {
		o.UsePathStyle, o.BaseEndpoint, o.RequestChecksumCalculation = false, new("http://localhost"), aws.RequestChecksumCalculationWhenRequired
	})).PresignPutObject(u.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key})
	require.NoError(u.t, err)
	target, err := url.Parse(signed.URL)
	require.NoError(u.t, err)
	require.Equal(u.t, "db-1.localhost", target.Host)
	conn, err := net.Dial("tcp", u.Address)
	require.NoError(u.t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n%s\r\n\r\n%s", target.RequestURI(), target.Host, framing, body)
	require.NoError(u.t, err)
	if cut {
		require.NoError(u.t, conn.(*net.TCPConn).CloseWrite())
	}
	answer, err := io.ReadAll(conn)
	require.NoError(u.t, err)
	return string(answer)
}

func clusterJudgesLocks(t *testing.T, s *e2e.S3, east, west user) {
	ctx, key, until := t.Context(), new("locked"), time.Now().Add(time.Hour).Truncate(time.Second)
	put := &s3.PutObjectInput{Bucket: bucket, Key: key, ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: &until}
	_, err := east.PutObject(ctx, put)
	require.ErrorContains(t, err, "NotImplemented: Lockvault does not implement GOVERNANCE")
	put.ObjectLockMode = types.ObjectLockModeCompliance
	locked, err := east.PutObject(ctx, put)
	require.NoError(t, err)
	listed := s.List()
	require.True(t, until.Equal(*listed[len(listed)-1].LockedUntil))
	weaker := &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: &until}
	_, err = west.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: bucket, Key: key, Retention: weaker})
	require.Equal(t, "AccessDenied", codeOf(nil, err))
	s.Fails(3, "erase", *locked.VersionId, "--yes")
	s.SkewSites("2h", e2e.BothSites...)
	erase := &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: locked.VersionId, BypassGovernanceRetention: new(true)}
	require.Equal(t, "AccessDenied", codeOf(west.DeleteObject(ctx, erase)))
	s.SkewSites("0s", e2e.BothSites...)

	erase.VersionId, err = east.put(*key, nil)
	require.NoError(t, err)
	hold := func(status types.ObjectLockLegalHoldStatus) string {
		return codeOf(west.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
			Bucket: bucket, Key: key, VersionId: erase.VersionId, LegalHold: &types.ObjectLockLegalHold{Status: status},
		}))
	}
	require.Empty(t, hold("ON"))
	s.OK("hold", *erase.VersionId, "--name", "court", "--reason", "a claim")
	require.Equal(t, "AccessDenied", hold("OFF"))
	s.OK("release", *erase.VersionId, "--name", "court", "--reason", "settled")
	require.Equal(t, "AccessDenied", codeOf(west.DeleteObject(ctx, erase)))
	require.Empty(t, hold("OFF"))
	require.Empty(t, codeOf(west.DeleteObject(ctx, erase)))
}

func deleteCutsDownloadOff(t *testing.T, _ *e2e.S3, east, west user) {
	const size = 64 << 20 // more than the sockets hold
	version, err := east.put("long", bytes.Repeat(e2e.RandomBytes(3, 1<<20), size>>20))
	require.NoError(t, err)
	download, err := west.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("long")})
	require.NoError(t, err)
	defer download.Body.Close()
	require.Empty(t, codeOf(east.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("long"), VersionId: version})))
	got, err := io.Copy(io.Discard, download.Body)
	require.Error(t, err)
	require.Less(t, got, int64(size))
}

func casesAndQuotasCoverObjects(t *testing.T, s *e2e.S3, east, west user) {
	for _, key := range []string{"patients/7/scan", "patients/7/scan", "patients/8/scan"} {
		require.Empty(t, codeOf(east.put(key, []byte(key))))
	}
	s.OK("case", "open", "E-1", "--path", "patients/7")
	s.OK("case", "redact", "E-1", "--yes")
	s.OK("case", "close", "E-1")
	left, err := west.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: new("patients/")})
	require.NoError(t, err)
	require.Len(t, left.Versions, 1)
	require.Equal(t, "patients/8/scan", *left.Versions[0].Key)

	s.OK("quota", "set", "s3:db-1", "1MiB")
	require.Equal(t, "QuotaExceeded", codeOf(west.put("more", e2e.RandomBytes(4, 1000))))
	s.OK("quota", "remove", "s3:db-1")
	s.OK("check", "--read-data")
}

func keysAreLimited(t *testing.T, s *e2e.S3, east, _ user) {
	var key client.S3Key
	s.JSON(&key, "s3-key", "issue", "machines", "--bucket", "vm-*")
	s.Fails(1, "s3-key", "issue", "machines", "--bucket", "*")
	s.Fails(2, "s3-key", "issue", "other", "--bucket", "*-db")
	require.NotContains(t, s.OK("s3-key", "list", "--json"), key.SecretKey)
	ctx, other := t.Context(), userOf(t, east.Endpoint, key)
	require.Empty(t, codeOf(other.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("vm-1")})))
	require.Equal(t, "AccessDenied", codeOf(other.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("db-2")})))
	require.Equal(t, "AccessDenied", codeOf(other.get("bad")))
	require.Equal(t, "AccessDenied", codeOf(other.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("vm-1"), Key: new("k"), CopySource: new("db-1/bad")})))
	require.Equal(t, "NoSuchLifecycleConfiguration", codeOf(other.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new("vm-1")})))
	require.Equal(t, "NotImplemented", codeOf(other.PutObject(ctx, &s3.PutObjectInput{Bucket: new("vm-1"), Key: new("k"), ACL: "public-read"})))
	all, err := other.ListBuckets(ctx, nil)
	require.NoError(t, err)
	require.Len(t, all.Buckets, 1)
	s.OK("s3-key", "revoke", "machines")
	require.Equal(t, "InvalidAccessKeyId", codeOf(other.ListBuckets(ctx, nil)))

	unsigned, err := http.Get("http://" + east.Address + "/db-1/bad")
	require.NoError(t, err)
	defer unsigned.Body.Close()
	require.Equal(t, http.StatusForbidden, unsigned.StatusCode)
}

func wrongUsage(t *testing.T, s *e2e.S3, _, _ user) {
	exits := func(code int, message, config, address string) {
		command := exec.CommandContext(t.Context(), e2e.S3Binary(t), "--config", config, "--listen", address)
		output, _ := command.CombinedOutput()
		require.Equal(t, code, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), message)
	}
	exits(2, "only on loopback", s.EndpointConfig, ":0")
	exits(8, "no S3 endpoint's", s.As(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"}).Config, "127.0.0.1:0")
}

func siteIsAway(t *testing.T, s *e2e.S3, east, west user) {
	version, err := east.put("last", []byte("saved"))
	require.NoError(t, err)
	create := &s3.CreateBucketInput{Bucket: bucket}
	lift := &s3.PutObjectLegalHoldInput{Bucket: bucket, Key: new("last"), LegalHold: &types.ObjectLockLegalHold{Status: "OFF"}}
	require.Empty(t, codeOf(west.CreateBucket(t.Context(), create)))
	require.Empty(t, codeOf(west.PutObjectLegalHold(t.Context(), lift)))
	s.Dev("kill", "east")
	var repeats sync.WaitGroup // what is so already needs both sites too (G4)
	defer repeats.Wait()
	repeats.Go(func() { assert.Equal(t, "ServiceUnavailable", codeOf(west.CreateBucket(t.Context(), create))) })
	repeats.Go(func() { assert.Equal(t, "ServiceUnavailable", codeOf(west.PutObjectLegalHold(t.Context(), lift))) })
	require.Equal(t, "ServiceUnavailable", codeOf(west.put("last", []byte("refused"))))
	require.Equal(t, "ServiceUnavailable", codeOf(west.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("last"), VersionId: version})))
	fresh := userOf(t, s.Start(), s.Key)
	fresh.requireHas("last", []byte("saved"))
	listed, err := fresh.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("last")})
	require.NoError(t, err)
	require.Len(t, listed.Contents, 1)
}
