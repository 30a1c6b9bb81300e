package s3

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"
)

// leasedConn sends a download's bytes only while its lease runs, so that none waits here for a slow client
// while an erasure is acknowledged (R15). It lies under the library's buffer and under TLS.
type leasedConn struct {
	*net.TCPConn
	sending atomic.Pointer[sending]
	// lingering has the listener's places for connections that linger.
	lingering *semaphore.Weighted
}

type sending struct {
	out io.Writer
	end func()
}

// sendOn leaves a download's end to the connection that it goes out on. The library closes a body before it has sent the
// last of it, so the lease lasts until the connection is read again, brings another request, or is closed.
func (d *download) sendOn(http *fasthttp.RequestCtx) {
	// Without a deadline, the library holds back the end of an answer while another request waits in its buffer.
	_ = http.SetWriteDeadline(time.Now().Add(longestSilence)) // if it fails, so does the write
	c := leased(http.Conn())
	c.follow(&sending{d.rest.Output(c.TCPConn), d.end})
	d.end = func() {}
}

// endLastDownload comes before each request, which might otherwise wait for the lease of its own connection.
func endLastDownload(ctx fiber.Ctx) error {
	leased(ctx.RequestCtx().Conn()).follow(nil)
	return ctx.Next()
}

func leased(conn net.Conn) *leasedConn {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(impatientConn).Conn.(*leasedConn)
}

// follow ends the download before, if any.
func (c *leasedConn) follow(next *sending) {
	if last := c.sending.Swap(next); last != nil {
		last.end()
	}
}

func (c *leasedConn) Write(data []byte) (int, error) {
	if s := c.sending.Load(); s != nil {
		return s.out.Write(data)
	}
	return c.TCPConn.Write(data)
}

func (c *leasedConn) Read(into []byte) (int, error) {
	c.follow(nil)
	return c.TCPConn.Read(into)
}

func (c *leasedConn) Close() error {
	defer c.follow(nil)
	if c.sending.Load() != nil { // a download's request has no body to wait for
		return c.TCPConn.Close()
	}
	return linger(c.TCPConn, c.lingering)
}
