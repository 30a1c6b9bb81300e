package s3

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestASilentConnectionIsClosedWithoutAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		conn := impatientConn{server}
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		go func() { // as the library does
			_, _ = io.WriteString(conn, "HTTP/1.1 500 Internal Server Error")
			conn.Close()
		}()
		got, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Empty(t, got)
	})
}
