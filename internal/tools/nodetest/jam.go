package nodetest

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Jam is a client's network. Once it is jammed, all that is sent on the connections that were open then,
// their closing included, arrives late by the same amount: as long as it takes until clear is called.
type Jam struct {
	wire.Network
	mu    sync.Mutex
	conns []*jammedConn
}

type jammedConn struct {
	net.Conn
	of   *Jam
	held []delivery // not nil while it is jammed
}

type delivery struct {
	at time.Time
	do func()
}

// Dial implements wire.Network.
func (j *Jam) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := j.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.conns = append(j.conns, &jammedConn{Conn: inner, of: j})
	return j.conns[len(j.conns)-1], nil
}

// Begin jams the connections that are open.
func (j *Jam) Begin() {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, c := range j.conns {
		c.held = []delivery{}
	}
}

// Clear delivers what was held, at the pace at which it was sent.
func (j *Jam) Clear() {
	j.mu.Lock()
	var held []delivery
	for _, c := range j.conns {
		held = append(held, c.held...)
	}
	j.mu.Unlock()
	slices.SortStableFunc(held, func(a, b delivery) int { return a.at.Compare(b.at) })
	for i, d := range held {
		time.Sleep(d.at.Sub(held[max(i-1, 0)].at))
		d.do()
	}
}

// Drop closes the jammed connections, and delivers nothing.
func (j *Jam) Drop() {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, c := range j.conns {
		if c.held != nil {
			_ = c.Conn.Close()
		}
	}
}

func (c *jammedConn) holds(do func()) bool {
	c.of.mu.Lock()
	defer c.of.mu.Unlock()
	if c.held != nil {
		c.held = append(c.held, delivery{time.Now(), do})
	}
	return c.held != nil
}

func (c *jammedConn) Write(p []byte) (int, error) {
	kept := slices.Clone(p)
	if c.holds(func() {
		_ = c.SetWriteDeadline(time.Time{}) // the bytes left their sender in time
		_, _ = c.Conn.Write(kept)
	}) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *jammedConn) Close() error {
	if c.holds(func() { _ = c.Conn.Close() }) {
		return nil
	}
	return c.Conn.Close()
}
