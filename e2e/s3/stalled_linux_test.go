package s3

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestJ3_AStalledDownloadGetsOnlyWhatTheNetworkHeldAtItsErasure(t *testing.T) {
	s := startCluster(t)
	u := userOf(t, s.Start(), s.Key)
	_, err := u.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = u.put("scan", e2e.RandomBytes(1, 32<<20))
	require.NoError(t, err)
	signed, err := s3.NewPresignClient(u.Client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("scan")})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, signed.URL, nil)
	require.NoError(t, err)
	conn, err := net.Dial("tcp", u.Address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, request.Write(conn))
	_, err = io.CopyN(io.Discard, conn, 1<<20)
	require.NoError(t, err)

	_, err = u.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("scan")})
	require.NoError(t, err)
	unsent, _ := queued(t, conn.RemoteAddr(), conn.LocalAddr())
	_, unread := queued(t, conn.LocalAddr(), conn.RemoteAddr())
	got, _ := io.Copy(io.Discard, conn) // it may end with a reset
	require.LessOrEqual(t, got, unsent+unread)
}

// queued returns the bytes that the kernel holds for one end of a connection.
func queued(t *testing.T, own, other net.Addr) (unsent, unread int64) {
	table, err := os.ReadFile("/proc/net/tcp")
	require.NoError(t, err)
	ends := fmt.Sprintf(":%04X 0100007F:%04X ", own.(*net.TCPAddr).Port, other.(*net.TCPAddr).Port)
	_, row, _ := strings.Cut(string(table), ends)
	_, err = fmt.Sscanf(row, "%x %x:%x", new(int), &unsent, &unread)
	require.NoError(t, err)
	return unsent, unread
}
