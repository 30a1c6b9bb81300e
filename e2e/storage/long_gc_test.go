//go:build unix

package storage

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

// severable is TCP whose connections can be broken, as by the death of their nodes.
type severable struct {
	client.Network
	conns sync.Map
}

func (s *severable) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		s.conns.Store(conn, nil)
	}
	return conn, err
}

func (s *severable) sever() {
	for conn := range s.conns.Range {
		_ = conn.(net.Conn).Close()
	}
}

func TestALongCleanupOutlivesOneNodeAfterAnother(t *testing.T) {
	t.Parallel()
	c, network := e2e.StartCluster(t, "--upload-timeout", "14s"), new(severable)
	connect := func(options client.Options) *client.Client {
		options.Cache = client.NoCache{}
		connected, err := client.Open(c.Config, options)
		require.NoError(t, err)
		t.Cleanup(connected.Close)
		return connected
	}

	// A client that has crashed holds cleanup up until its upload times out.
	crashed := connect(client.Options{})
	stream, feed := io.Pipe()
	defer func() { _ = feed.Close() }()
	go func() {
		_, _ = crashed.Backup(t.Context(), client.Stream("dump", stream), client.BackupOptions{Source: "crashed"})
	}()
	e2e.Eventually(t, "the upload to open", func() bool { return c.Status().Sites[1].OpenUploads > 0 })
	crashed.Close()

	// They are further apart than any route stays patient.
	for _, after := range []time.Duration{time.Second, 13 * time.Second} {
		defer time.AfterFunc(after, network.sever).Stop()
	}
	_, err := connect(client.Options{Network: network}).GC(t.Context())
	require.NoError(t, err)
}
