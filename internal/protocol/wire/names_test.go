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

// slowResolver answers each question for an IPv4 address with 127.0.0.1, and counts them.
// It delays those about east. The process then knows of no earlier dial.
func slowResolver(t *testing.T, delay time.Duration) *atomic.Int64 {
	wire.ForgetDials()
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
			if bytes.Contains(query, []byte("east")) {
				time.Sleep(delay)
			}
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

// A node that tries each of its twin's nodes in turn would otherwise wait out the resolver for every one.
func TestANameThatHangsWhileOthersResolveCountsAsSilentUntilItIsFound(t *testing.T) {
	c := newCluster(t, wire.TCP{})
	_, port, _ := net.SplitHostPort(c.serve("127.0.0.1:0", 1).address)
	slowResolver(t, 4*wire.DefaultPatience)
	pool := c.pool(vault.Identity{Name: "laptop", Roles: vault.AnyUser, Source: "laptop"})
	require.NoError(t, call(t, echo, pool.At("west.vault.test.:"+port, 1)))

	east := pool.At("east.vault.test.:"+port, 1)
	waited := make(chan error)
	go func() { waited <- pool.Connect(t.Context(), "east.vault.test.:"+port, 1) }()
	err := call(t, echo, east)
	require.ErrorIs(t, <-waited, vault.Unavailable)
	require.ErrorIs(t, err, vault.Unavailable)
	require.ErrorContains(t, err, "no name server answers")
	require.Eventually(t, func() bool { return call(t, echo, east) == nil }, time.Minute, 50*time.Millisecond)
	require.NoError(t, pool.Connect(t.Context(), "east.vault.test.:"+port, 1))
}
