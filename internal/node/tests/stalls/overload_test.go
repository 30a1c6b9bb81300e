package stalls_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The nodes have so little room for clients that a site takes a dozen of these backups at once.
const (
	clientRoom   = 1 << 20
	backupBytes  = 384 << 10
	restoreBytes = 2 << 20
	crowd        = 10 * config.MinCellNodes * (clientRoom / backupBytes)
	// stallAfter is past a client's first calls, and within its data.
	stallAfter = 200 << 10
)

// crowded is a cluster with one backup to restore.
type crowded struct {
	*nodetest.Cluster
	stalled *atomic.Int64
	id      client.BackupID
	data    []byte
}

func withCrowded(t *testing.T, test func(*testing.T, crowded)) {
	synctest.Test(t, func(t *testing.T) {
		c := crowded{Cluster: nodetest.NewClusterOf(t, nodetest.Shape{ClientBytes: clientRoom}), stalled: new(atomic.Int64), data: nodetest.NoiseBytes(0, restoreBytes)}
		defer c.Close()
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		result, err := c.Client(nodetest.SiteNames[0]).Backup(t.Context(), client.Stream("data", bytes.NewReader(c.data)),
			client.BackupOptions{Source: "server", BytesPerSecond: clientRoom})
		require.NoError(t, err)
		c.id = result.ID
		test(t, c)
	})
}

func TestTenTimesTheLoadIsPushedBackAndRestoresGoFirst(t *testing.T) {
	withCrowded(t, func(t *testing.T, c crowded) {
		// As many again stop in the middle of a request, and hold their room.
		wake := c.stall(func(ctx context.Context, own *client.Client, i int) {
			_, _ = own.Backup(ctx, nodetest.Noise(uint64(1+crowd+i), backupBytes), client.BackupOptions{Source: fmt.Sprint("asleep-", i)})
		})
		defer wake()
		var (
			backups       sync.WaitGroup
			ids           [crowd]client.BackupID
			done, retries atomic.Uint64
		)
		for i := range crowd {
			own := c.ClientOn(nodetest.SiteNames[0], slowNetwork{&c.Network})
			backups.Go(func() {
				result, err := own.Backup(t.Context(), nodetest.Noise(uint64(1+i), backupBytes), client.BackupOptions{Source: fmt.Sprint("source-", i)})
				if done.Add(1); assert.NoError(t, err) {
					ids[i] = result.ID
					retries.Add(result.Retries)
				}
			})
		}
		time.Sleep(200 * time.Millisecond)
		nodetest.Restores(t, c.Client(nodetest.SiteNames[0]), c.id, c.data)
		before := done.Load()
		backups.Wait()
		t.Logf("%d of %d backups ended before the restore, and they made %d retries", before, crowd, retries.Load())
		assert.Less(t, before, uint64(crowd/10))
		require.False(t, t.Failed())
		assert.Greater(t, retries.Load(), uint64(crowd), "there was no overload")
		west := c.Client(nodetest.SiteNames[1])
		for i, id := range ids {
			nodetest.Restores(t, west, id, nodetest.NoiseBytes(uint64(1+i), backupBytes))
		}
	})
}

func TestRestoresThatStallHoldBoundedMemoryAndShutNobodyOut(t *testing.T) {
	withCrowded(t, func(t *testing.T, c crowded) {
		before := liveHeap()
		wake := c.stall(func(ctx context.Context, own *client.Client, _ int) {
			_ = own.WriteFile(ctx, new(bytes.Buffer), c.id, "data", client.ReadOptions{})
		})
		defer wake()
		// The stalled clients are in this heap too, each with room for the one reply that it has begun to read.
		held := liveHeap() - before - c.begunReplies()
		t.Logf("the nodes hold %d MiB of the %d that were asked for", held>>20, crowd*restoreBytes>>20)
		assert.Less(t, held, int64(crowd*restoreBytes/3))

		result, err := c.Client(nodetest.SiteNames[0]).Backup(t.Context(), nodetest.Noise(1, backupBytes), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		assert.Zero(t, result.Retries, "restores that stall took the backups' room")
		nodetest.Restores(t, c.Client(nodetest.SiteNames[0]), c.id, c.data)
	})
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (c crowded) begunReplies() int64 { return c.stalled.Load() * restoreBytes }

// stall starts a crowd of clients, each of which freezes once it has moved stallAfter bytes.
func (c crowded) stall(work func(context.Context, *client.Client, int)) (wake func()) {
	var all sync.WaitGroup
	ctx, stop := context.WithCancel(c.T.Context())
	for i := range crowd {
		own := c.ClientOn(nodetest.SiteNames[0], &stallingNetwork{Network: &c.Network, over: ctx.Done(), count: c.stalled})
		all.Go(func() { work(ctx, own, i) })
	}
	time.Sleep(500 * time.Millisecond)
	return func() {
		stop()
		all.Wait()
	}
}

// stallingNetwork belongs to a machine that falls asleep: its connections stay open, and move nothing.
type stallingNetwork struct {
	wire.Network
	over  <-chan struct{}
	count *atomic.Int64
	moved atomic.Int64
}

func (n *stallingNetwork) move(bytes int) {
	if total := n.moved.Add(int64(bytes)); total >= stallAfter {
		if total-int64(bytes) < stallAfter {
			n.count.Add(1)
		}
		<-n.over
	}
}

func (n *stallingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.moved.Load() >= stallAfter {
		return nil, net.ErrClosed
	}
	inner, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return pacedConn{inner, n.move, func() {
		go func() {
			n.move(0)
			_ = inner.Close()
		}()
	}}, nil
}

// slowNetwork sends 1 MB/s on each connection, so that requests stay at the nodes for a while.
type slowNetwork struct{ wire.Network }

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return pacedConn{inner, func(bytes int) { time.Sleep(time.Duration(bytes) * time.Microsecond) }, func() { _ = inner.Close() }}, nil
}

// pacedConn calls move after each piece that it reads or writes.
type pacedConn struct {
	net.Conn
	move  func(bytes int)
	close func()
}

const pieceBytes = 32 << 10

func (c pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), pieceBytes)])
	c.move(n)
	return n, err
}

func (c pacedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[written:min(len(p), written+pieceBytes)])
		written += n
		c.move(n)
	}
	return written, err
}

func (c pacedConn) Close() error {
	c.close()
	return nil
}
