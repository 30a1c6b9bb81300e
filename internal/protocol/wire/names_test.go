package wire_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// slowResolver answers each question for an IPv4 address with 127.0.0.1, after a delay, and counts them.
func slowResolver(t *testing.T, delay time.Duration) *atomic.Int64 {
	asked, before := new(atomic.Int64), net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = before })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			var size uint16
			_ = binary.Read(far, binary.BigEndian, &size)
			query := make([]byte, size)
			if _, err := io.ReadFull(far, query); err != nil {
				return
			}
			const header = 12
			reply := query[:header+bytes.IndexByte(query[header:], 0)+5]
			copy(reply[2:], "\x81\x80\x00\x01\x00\x00\x00\x00\x00\x00")
			if reply[len(reply)-3] == 1 {
				asked.Add(1)
				reply = append(reply, "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x3c\x00\x04\x7f\x00\x00\x01"...)
				reply[7] = 1
			}
			time.Sleep(delay)
			_, _ = far.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
		}()
		return near, nil
	}}
	return asked
}

func TestASlowNameServerIsWaitedForOnce(t *testing.T) {
	c := newCluster(t, wire.TCP{})
	_, port, _ := net.SplitHostPort(c.serve("127.0.0.1:0", 1).address)
	asked := slowResolver(t, 2*wire.DefaultPatience)
	for range 3 {
		pool := c.pool(vault.Identity{Name: "laptop", Roles: vault.AnyUser, Source: "laptop"})
		require.NoError(t, call(t, echo, pool.At("east.vault.test.:"+port, 1)))
	}
	require.EqualValues(t, 1, asked.Load())
}
