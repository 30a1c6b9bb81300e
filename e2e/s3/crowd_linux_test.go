package s3

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestG4_ACrowdThatCreatesABucketAgainSharesTheChanges(t *testing.T) {
	const clients = 64
	s := startCluster(t, "--wan-rtt", "30ms")
	u := userOf(t, s.Start(), s.Key)
	var crowd sync.WaitGroup
	for range clients {
		crowd.Go(func() { assert.Empty(t, codeOf(u.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket}))) })
	}
	crowd.Wait()
	require.Less(t, strings.Count(s.OK("audit", "list", "--json"), "created again"), clients-1)
}

func TestJ3a_ADeleteThatIsPipelinedBehindAGetLosesNoAnswer(t *testing.T) {
	s := startCluster(t)
	u := userOf(t, s.Start(), s.Key)
	require.Empty(t, codeOf(u.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})))
	require.Empty(t, codeOf(u.put("scan", []byte("the content"))))
	var both bytes.Buffer
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		request := u.sign(u.newRequest(method, "/scan", nil), time.Now())
		request.Close = method == http.MethodDelete
		require.NoError(t, request.Write(&both))
	}
	conn, err := net.Dial("tcp", u.Address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = both.WriteTo(conn)
	require.NoError(t, err)
	answers, _ := io.ReadAll(conn) // it may end with a reset
	require.Equal(t, "NoSuchKey", codeOf(u.get("scan")))
	require.Contains(t, string(answers), "the contentHTTP/1.1 204")
}
