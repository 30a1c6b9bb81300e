package wire_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func rawFrame(version, typ, detail byte, call, size uint32, rest string) []byte {
	raw := binary.BigEndian.AppendUint32([]byte{version, typ, detail, 0}, call)
	return append(binary.BigEndian.AppendUint32(raw, size), rest...)
}

func addFrames(f *testing.F) {
	blocking := rawFrame(1, 1, 5, 1, 0, "block")
	f.Add(rawFrame(1, 1, 4, 1, 2, "echohi"))
	f.Add(slices.Concat(blocking, rawFrame(1, 5, 0, 1, 0, ""), rawFrame(1, 6, 0, 0, 0, "")))
	f.Add(slices.Concat(blocking, blocking))
	f.Add(rawFrame(1, 1, 4, 1, 1<<20, "echo and no more"))
	f.Add(rawFrame(1, 1, 4, 1, 1<<32-1, "echo"))
	f.Add(rawFrame(2, 1, 0, 0, 0, ""))
	for typ := range byte(10) {
		f.Add(rawFrame(1, typ, 0, 1, 3, "abc"))
	}
}

// FuzzServerFrames sends any bytes over a good TLS connection. The server must hang up in the end, and go on serving.
func FuzzServerFrames(f *testing.F) {
	addFrames(f)
	f.Fuzz(func(t *testing.T, raw []byte) {
		simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
			plain, err := network.Dial(t.Context(), "a")
			require.NoError(t, err)
			defer func() { _ = plain.Close() }()
			conn := tls.Client(plain, c.poolConfig(source).TLS)
			go func() { _, _ = conn.Write(raw) }()
			began := time.Now()
			_, _ = io.Copy(io.Discard, conn)
			require.Less(t, time.Since(began), 5*time.Minute)
			require.NoError(t, call(t, echo, c.pool(source).At("a", 1)))
		})
	})
}

// FuzzCallerFrames answers a call with any bytes. The call must end.
func FuzzCallerFrames(f *testing.F) {
	addFrames(f)
	f.Fuzz(func(t *testing.T, raw []byte) {
		simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
			listener, err := network.Listen("odd")
			require.NoError(t, err)
			config := c.trust.ServerTLS(c.credential(nodeIdentity(2)))
			go func() {
				plain, err := listener.Accept()
				if _ = listener.Close(); err == nil {
					conn := tls.Server(plain, config)
					_, _ = conn.Write(raw)
					_, _ = io.Copy(io.Discard, conn)
					_ = plain.Close()
				}
			}()
			began := time.Now()
			_ = call(t, echo, c.pool(source).At("odd", 2))
			require.Less(t, time.Since(began), 10*time.Second)
		})
	})
}

func TestASilentStrangerIsDropped(t *testing.T) {
	simulate(t, func(t *testing.T, _ *cluster, network *testnet.Memory, _ *server) {
		conn, err := network.Dial(t.Context(), "a")
		require.NoError(t, err)
		defer func() { _ = conn.Close() }()
		began := time.Now()
		_, _ = io.Copy(io.Discard, conn)
		require.Less(t, time.Since(began), 15*time.Second)
	})
}
