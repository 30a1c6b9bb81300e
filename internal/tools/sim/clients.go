package sim

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
)

func (w *world) connect() *client.Client {
	return must(client.New(w.admin, client.Options{Cache: client.NoCache{}, Network: w}))
}

// Dial gives a client a connection that may stall.
func (w *world) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := w.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &clientConn{Conn: conn, w: w}, nil
}

// Listen completes client.Network.
func (w *world) Listen(address string) (net.Listener, error) { return w.network.Listen(address) }

// clientConn that has stalled delivers its last write late, and nothing more either way.
// So the client tries again elsewhere, or withdraws, before or after the first try takes effect.
type clientConn struct {
	net.Conn
	w       *world
	stalled atomic.Bool
}

func (c *clientConn) Write(data []byte) (int, error) {
	switch w := c.w; {
	case c.stalled.Load():
	case w.befalls(w.stalled):
		c.stalled.Store(true)
		w.count("clients: a request is late, and its reply lost")
		last := bytes.Clone(data)
		w.background.Go(func() {
			defer c.Conn.Close()
			time.Sleep(w.lateness())
			_, _ = c.Conn.Write(last) // the node may have gone
			time.Sleep(w.upTo(2 * time.Second))
		})
	default:
		return c.Conn.Write(data)
	}
	return len(data), nil
}

func (c *clientConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	for err == nil && c.stalled.Load() {
		n, err = c.Conn.Read(into)
	}
	return n, err
}

func (c *clientConn) Close() error {
	if c.stalled.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// Cache implements history.Simulation.
func (w *world) Cache() client.Cache { return &w.cache }

type cache struct{ values sync.Map }

func (c *cache) Put(key [32]byte, value []byte) { c.values.Store(key, value) }

func (c *cache) Get(key [32]byte) []byte {
	found, _ := c.values.Load(key)
	value, _ := found.([]byte)
	return value
}
