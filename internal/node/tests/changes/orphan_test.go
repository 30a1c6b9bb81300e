package changes_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR7_ABeginThatIsInterruptedLeavesNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		network := &hookedNetwork{Network: &c.Network}
		own := c.ClientOn(nodetest.SiteNames[0], network)
		require.NoError(t, own.WaitHealthy(t.Context(), nodetest.Patience))
		_, err := own.Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)

		ctx, interrupt := context.WithCancel(t.Context())
		network.onAnswer.Store(&interrupt)
		_, err = own.Backup(ctx, nodetest.Noise(2, 9<<10), client.BackupOptions{Source: "laptop"})
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		status, err := own.Status(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].OpenUploads)
	})
}

// hookedNetwork calls a function, once, just before it delivers something.
type hookedNetwork struct {
	wire.Network
	onAnswer atomic.Pointer[context.CancelFunc]
}

func (n *hookedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return hookedConn{inner, n}, nil
}

type hookedConn struct {
	net.Conn
	of *hookedNetwork
}

func (c hookedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if hook := c.of.onAnswer.Swap(nil); hook != nil {
		(*hook)()
		time.Sleep(time.Millisecond)
	}
	return n, err
}
