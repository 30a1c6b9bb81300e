package s3

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) {
	os.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	if os.Getenv(suiteVariable) != "" {
		runSuite()
		return
	}
	e2e.Main(m)
}

func startCluster(t testing.TB, flags ...string) *e2e.S3 {
	e2e.S3Binary(t) // before the cluster starts, since the build takes the cores
	return e2e.StartBusyCluster(t, flags...).WithS3()
}

var bucket = new("db-1")

// user is an S3 client of one endpoint. It repeats no request.
type user struct {
	*s3.Client
	*e2e.Endpoint
	t testing.TB
}

func userOf(t testing.TB, e *e2e.Endpoint, key client.S3Key) user {
	return user{t: t, Endpoint: e, Client: s3.New(s3.Options{
		BaseEndpoint: new("http://" + e.Address), Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, ""),
		HTTPClient:                 &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
	})}
}

func (u user) put(key string, data []byte) (version *string, _ error) {
	out, err := u.PutObject(u.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)})
	if err != nil {
		return nil, err
	}
	return out.VersionId, nil
}

func (u user) get(key string) ([]byte, error) {
	out, err := u.GetObject(u.t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	return io.ReadAll(out.Body)
}

func (u user) requireHas(key string, want []byte) {
	u.t.Helper()
	got, err := u.get(key)
	require.NoError(u.t, err)
	require.True(u.t, bytes.Equal(want, got), "%s has %d other bytes", key, len(got))
}

// codeOf returns S3's name for the error of a call, or "" for none.
func codeOf(_ any, err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	if err != nil {
		return err.Error()
	}
	return ""
}
