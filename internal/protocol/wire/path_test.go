package wire_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// way is a network with the troubles of a client's link.
type way struct {
	wire.Network
	bytesPerSecond int // of each connection, each way, or 0 for no limit
	mostDials      int64
	stalling       int64 // the number of the dial whose connection brings nothing after its handshake, or 0

	dials atomic.Int64
}

type wayConn struct {
	net.Conn
	way    *way
	stalls bool
	read   int
}

const segmentBytes = 1 << 10

func (w *way) Dial(ctx context.Context, address string) (net.Conn, error) {
	number := w.dials.Add(1)
	if w.mostDials > 0 && number > w.mostDials {
		return nil, errors.New("the proxy allows no more")
	}
	conn, err := w.Network.Dial(ctx, address)
	return &wayConn{Conn: conn, way: w, stalls: number == w.stalling}, err
}

func (w *way) carry(bytes int) {
	if w.bytesPerSecond > 0 {
		time.Sleep(time.Duration(bytes) * time.Second / time.Duration(w.bytesPerSecond))
	}
}

func (c *wayConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.Conn.Write(p[written:min(written+segmentBytes, len(p))])
		written += n
		c.way.carry(n)
	}
	return written, err
}

func (c *wayConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p[:min(len(p), segmentBytes)])
		c.way.carry(n)
		if c.read += n; err != nil || !c.stalls || c.read < 32<<10 {
			return n, err
		}
	}
}

func (c *cluster) poolOver(w *way, id vault.Identity) *wire.Pool {
	config := c.poolConfig(id)
	w.Network, config.Network = c.network, w
	if id.Has(vault.RoleNode) {
		config.Levels = oneLevel{}
	}
	pool := wire.NewPool(config)
	c.tb.Cleanup(func() {
		pool.Close()
		time.Sleep(time.Second) // for the segments on their way
	})
	return pool
}

type oneLevel struct{}

func (oneLevel) Reached() vault.Level    { return 1 }
func (oneLevel) Reach(vault.Level) error { return nil }

func send(t *testing.T, method wire.Method[blob, blob], to wire.Caller, bytes int) error {
	_, err := method.Call(t.Context(), to, &blob{make([]byte, bytes)})
	return err
}

func TestLI2_ASilenceProvesNothingWhileThePathIsSlow(t *testing.T) {
	// The request takes 50 s, and so does the reply, of which no 240 KiB leave the server in its 30 s.
	for name, stallAt := range map[string]time.Duration{"request": 10 * time.Second, "reply": 60 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
				pool := c.poolOver(&way{bytesPerSecond: 6 << 10}, source)
				time.AfterFunc(stallAt, func() { time.AfterFunc(15*time.Second, network.Pause("a")) })
				require.NoError(t, send(t, echo, pool.At("a", 1), 300<<10))
				rate, slow := pool.Rate()
				require.True(t, slow)
				require.InEpsilon(t, 6<<10, rate, 0.25)
			})
		})
	}
}

func waitForPaused(t *testing.T, network *testnet.Memory, to *wire.Remote, address string) time.Duration {
	defer network.Pause(address)()
	began := time.Now()
	require.True(t, wire.Broken(call(t, echo, to)))
	return time.Since(began)
}

func TestLI2_ADeadNodeCostsUnderTwoSecondsOnALinkThatIsOnlyThin(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		a := c.poolOver(&way{bytesPerSecond: 400_000}, source).At("a", 1)
		require.NoError(t, send(t, echo, a, 2<<20))
		require.Less(t, waitForPaused(t, network, a, "a"), 2*time.Second)
	})
}

func TestLI2_ANodeThatFreezesInAMessageDoesNotMakeThePathSlow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		pool := c.poolOver(&way{bytesPerSecond: 10 << 20}, source)
		for range 5 {
			time.AfterFunc(10*time.Millisecond, func() { time.AfterFunc(700*time.Millisecond, network.Pause("a")) })
			require.NoError(t, send(t, echo, pool.At("a", 1), 300<<10))
		}
		require.Zero(t, pool.Slack())
	})
}

func TestLI2_APathThatHasBecomeQuickIsSoonKnownToBe(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, _ *server) {
		link := &way{bytesPerSecond: 10 << 10}
		pool := c.poolOver(link, source)
		require.NoError(t, send(t, sink, pool.At("a", 1), 300<<10))
		require.Greater(t, pool.Slack(), 10*time.Second)
		synctest.Wait()
		link.bytesPerSecond = 0
		for range 4 {
			require.NoError(t, send(t, sink, pool.At("a", 1), 1<<20))
		}
		_, slow := pool.Rate()
		require.False(t, slow)
	})
}

func TestLI2_OneSlowNodeMakesAnotherNodePatientWithItAlone(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		c.serve("b", 2)
		pool := c.poolOver(&way{bytesPerSecond: 50 << 10}, nodeIdentity(3))
		require.NoError(t, call(t, echo, pool.At("b", 2)))
		require.NoError(t, send(t, sink, pool.At("a", 1), 300<<10))
		require.Less(t, waitForPaused(t, network, pool.At("b", 2), "b"), 2*time.Second)
		require.Greater(t, waitForPaused(t, network, pool.At("a", 1), "a"), 5*time.Second)
	})
}

func TestCrawlingRequestsLeaveRoomForQuickOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, &testnet.Memory{})
		c.clientBytes = 8 << 20
		c.serve("a", 1)
		var laptops sync.WaitGroup
		var served atomic.Int64
		for range 8 {
			laptop := c.poolOver(&way{bytesPerSecond: 50 << 10}, source).At("a", 1)
			laptops.Go(func() {
				if err := send(t, sink, laptop, 1<<20); err == nil {
					served.Add(1)
				} else {
					assert.ErrorIs(t, err, vault.Busy)
				}
			})
		}
		time.Sleep(5 * time.Second)
		require.NoError(t, send(t, sink, c.pool(source).At("a", 1), 1<<20))
		laptops.Wait()
		require.EqualValues(t, 6, served.Load())
	})
}

func TestLI5_CallsShareTheOpenConnectionsWhenNoMoreCanBeMade(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, _ *server) {
		proxy := &way{mostDials: 1}
		a := c.poolOver(proxy, source).At("a", 1)
		require.NoError(t, call(t, echo, a))
		for range 3 {
			require.NoError(t, send(t, echo, a, 1<<20))
		}
		require.False(t, a.Down())
		require.EqualValues(t, 2, proxy.dials.Load())
	})
}

func TestLI5_AClientSoonDropsAConnectionThatStallsAlone(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, server *server) {
		a := c.poolOver(&way{stalling: 2}, source).At("a", 1)
		done, began := start(t, block, a), time.Now()
		require.True(t, wire.Broken(send(t, echo, a, 1<<20)))
		require.Less(t, time.Since(began), 10*time.Second)
		require.NoError(t, send(t, echo, a, 1<<20))
		close(server.release)
		require.NoError(t, <-done)
	})
}

func TestLI5_ASilentProxyIsNamed(t *testing.T) {
	proxied, network := proxiedBy(t, "proxy:3128", "")
	synctest.Test(t, func(t *testing.T) {
		listener, err := network.Listen("proxy:3128")
		require.NoError(t, err)
		defer func() { _ = listener.Close() }()
		err = call(t, echo, newCluster(t, proxied).pool(source).At("east-a:7400", 1))
		require.ErrorContains(t, err, "the proxy proxy:3128 of HTTPS_PROXY does not answer")
	})
}
