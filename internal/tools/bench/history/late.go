package history

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
)

const (
	// handshakeWrites come before any request.
	handshakeWrites = 2
	holdsPerRound   = 4
	latestCopy      = 8 * time.Second
)

// Jam is a network whose connections may stall. One that has delivers its last write late, and nothing more either way.
// So the client tries again elsewhere, or withdraws, before or after the first try takes effect.
type Jam struct {
	client.Network
	// Delay is asked at each write of a connection, by its number, and returns 0 to let it pass.
	Delay func(write int64) time.Duration
	// Copies ends once all that was held has been delivered.
	Copies *sync.WaitGroup
}

// Dial implements client.Network.
func (j *Jam) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := j.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &jammedConn{Conn: conn, jam: j}, nil
}

type jammedConn struct {
	net.Conn
	jam     *Jam
	writes  atomic.Int64
	stalled atomic.Bool
}

func (c *jammedConn) Write(data []byte) (int, error) {
	if c.stalled.Load() {
		return len(data), nil
	}
	delay := c.jam.Delay(c.writes.Add(1))
	if delay == 0 {
		return c.Conn.Write(data)
	}
	c.stalled.Store(true)
	last := bytes.Clone(data)
	c.jam.Copies.Go(func() {
		defer c.Conn.Close()
		time.Sleep(delay)
		_ = c.SetWriteDeadline(time.Now().Add(time.Second)) // the bytes left their sender in time
		_, _ = c.Conn.Write(last)                           // the node may have gone
		time.Sleep(rand.N(2 * time.Second))
	})
	return len(data), nil
}

func (c *jammedConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	for err == nil && c.stalled.Load() {
		n, err = c.Conn.Read(into)
	}
	return n, err
}

func (c *jammedConn) Close() error {
	if c.stalled.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// jam holds up one call in four, so that each of a request's calls comes to be held: its ticket, the change, a repeat or the withdrawal.
// It stops at holdsPerRound, or a large backup would never end.
func (w *worker) jam() client.Network {
	return &Jam{Network: w.network(), Copies: &w.copies, Delay: func(write int64) time.Duration {
		if write <= handshakeWrites || rand.N(4) > 0 || w.held.Add(1) > holdsPerRound {
			return 0
		}
		return 1 + rand.N(latestCopy)
	}}
}

// jammed marks the context of a worker whose requests go through a jam.
type jammed struct{}
