package s3

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestMA1_AnAbandonedWriteErasesNothing(t *testing.T) {
	s := startCluster(t)
	first, second := userOf(t, s.Start(), s.Key), userOf(t, s.Start(), s.Key)
	_, err := second.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)

	// send writes a request for a key to the first endpoint, signed by a clock that is behind.
	send := func(method, key string, behind time.Duration) *net.TCPConn {
		body := map[string]string{http.MethodPut: "older"}[method]
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+first.Address+"/db-1/"+key, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		keys := aws.Credentials{AccessKeyID: s.Key.AccessKey, SecretAccessKey: s.Key.SecretKey}
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(-behind)))
		conn, err := net.Dial("tcp", first.Address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, request.Write(conn))
		return conn.(*net.TCPConn)
	}
	statusOn := func(conn io.Reader) int {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		defer answer.Body.Close()
		return answer.StatusCode
	}
	storeNewer := func(key string) {
		_, err := second.put(key, []byte("newer"))
		require.NoError(t, err)
	}

	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		// A client that closes only its sending side looks the same to the endpoint, and lets the test hear the outcome.
		require.NoError(t, syscall.Kill(first.PID(), syscall.SIGSTOP))
		storeNewer("hung-up")
		conn := send(method, "hung-up", 0)
		require.NoError(t, conn.CloseWrite())
		require.NoError(t, syscall.Kill(first.PID(), syscall.SIGCONT))
		require.Equal(t, http.StatusServiceUnavailable, statusOn(conn), method)
		second.requireHas("hung-up", []byte("newer"))

		// A balancer has kept these requests and their connections, each for another time.
		storeNewer("held-up")
		for _, behind := range []time.Duration{10 * time.Minute, 5 * time.Minute} {
			require.Equal(t, http.StatusServiceUnavailable, statusOn(send(method, "held-up", behind)), method)
			second.requireHas("held-up", []byte("newer"))
		}
	}

	storeNewer("slow-clock")
	require.Equal(t, http.StatusServiceUnavailable, statusOn(send(http.MethodPut, "slow-clock", 10*time.Minute)))
	e2e.Eventually(t, "a repeat to succeed", func() bool { return statusOn(send(http.MethodPut, "slow-clock", 10*time.Minute)) == http.StatusOK })
	second.requireHas("slow-clock", []byte("older"))
}
