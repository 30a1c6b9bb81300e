package limits_test

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// These are as in Linux's TCP, on a path within one country.
const (
	segmentBytes = 1448
	firstResend  = 200 * time.Millisecond
	lastResend   = 2 * time.Minute
	roundTrip    = 20 * time.Millisecond
	// fastResend is how many segments of a round must arrive for a loss to be seen without a timeout.
	fastResend = 3
)

// link is one direction of a shared line. It loses only what overflows its router's buffer.
type link struct {
	bytesPerSecond int
	buffer         time.Duration
	mostSegments   int // of one connection in flight

	mu      sync.Mutex
	free    time.Time
	carried int
}

func (l *link) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(l.bytesPerSecond)
}

// offer queues as many segments as fit, and returns when they will have crossed.
func (l *link) offer(bytes int) (taken int, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait = max(time.Until(l.free), 0)
	for taken < bytes && wait < l.buffer {
		segment := min(segmentBytes, bytes-taken)
		taken += segment
		wait += l.timeFor(segment)
	}
	l.free = time.Now().Add(wait)
	l.carried += taken
	return taken, wait
}

func (l *link) carriedBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.carried
}

// flow is one direction of a connection. Like TCP, it sends more until it loses some, and backs off if it loses all.
type flow struct {
	link   *link // or nil for no limit
	window int   // segments beyond the first
}

// cross returns once the first of some bytes have crossed, with their number. That is 0 if the connection has closed.
func (f *flow) cross(open context.Context, bytes int) int {
	if f.link == nil {
		return bytes
	}
	for resend := firstResend; open.Err() == nil; resend = min(2*resend, lastResend) {
		offered := min(bytes, (1+f.window)*segmentBytes)
		taken, wait := f.link.offer(offered)
		wait += roundTrip/2 + rand.N(roundTrip)
		switch {
		case taken == offered:
			f.window = min(f.window+1, f.link.mostSegments-1)
		case taken >= fastResend*segmentBytes:
			f.window /= 2
		default:
			f.window = 0
			wait += resend
		}
		select {
		case <-open.Done():
		case <-time.After(wait):
			if taken > 0 {
				return taken
			}
		}
	}
	return 0
}

// linked is a network whose connections cross links.
type linked struct {
	wire.Network
	up, down *link
	near     map[string]bool // addresses on this side of the links
}

func (n linked) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || n.near[address] {
		return conn, err
	}
	open, end := context.WithCancel(context.Background())
	return &linkedConn{Conn: conn, up: flow{link: n.up}, down: flow{link: n.down}, open: open, end: end}, nil
}

type linkedConn struct {
	net.Conn
	up, down flow
	open     context.Context
	end      context.CancelFunc
	space    [16 << 10]byte
	waiting  []byte // at the far end of the link
}

func (c *linkedConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := c.up.cross(c.open, len(p)-written)
		if n == 0 {
			return written, net.ErrClosed
		}
		n, err = c.Conn.Write(p[written:][:n])
		written += n
	}
	return written, err
}

func (c *linkedConn) Read(p []byte) (int, error) {
	if len(c.waiting) == 0 {
		n, err := c.Conn.Read(c.space[:])
		if n == 0 {
			return 0, err
		}
		c.waiting = c.space[:n]
	}
	n := c.down.cross(c.open, min(len(p), len(c.waiting)))
	if c.open.Err() != nil {
		return 0, net.ErrClosed
	}
	c.waiting = c.waiting[copy(p[:n], c.waiting):]
	return n, nil
}

func (c *linkedConn) Close() error {
	c.end()
	return c.Conn.Close()
}
