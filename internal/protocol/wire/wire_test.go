package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// blob is a message that is its own encoding.
type blob struct{ bytes []byte }

func (b *blob) SizeVT() int                                    { return len(b.bytes) }
func (b *blob) MarshalToSizedBufferVT(dst []byte) (int, error) { return copy(dst, b.bytes), nil }
func (b *blob) Reset()                                         { b.bytes = nil }
func (b *blob) UnmarshalVTUnsafe(raw []byte) error             { b.bytes = raw; return nil }

var (
	echo  = wire.NewMethod[blob, blob]("echo", vault.RoleSource|vault.RoleNode, wire.Ordinary)
	sink  = wire.NewMethod[blob, blob]("sink", vault.RoleSource|vault.RoleNode, wire.Ordinary)
	block = wire.NewMethod[blob, blob]("block", vault.RoleSource|vault.RoleNode, wire.Ordinary)
	other = wire.NewMethod[blob, blob]("other", vault.RoleSource, wire.Ordinary)

	source = vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"}
)

func nodeIdentity(id vault.NodeID) vault.Identity {
	return vault.Identity{Name: "node", Roles: vault.RoleNode, Node: id, Site: siteOf(id)}
}

// firstFarNode and those after it are at the second site.
const firstFarNode = 100

func siteOf(id vault.NodeID) vault.Site { return vault.Site(min(id/firstFarNode, 1)) }

// cluster issues credentials and starts servers.
type cluster struct {
	tb          testing.TB
	network     wire.Network
	trust       *pki.Trust
	root        *pki.Authority
	ticketKeys  [vault.Sites]pki.TicketKeys
	clientBytes int64
}

func newCluster(tb testing.TB, network wire.Network) *cluster {
	var rootSeed, issuerSeed [32]byte
	_, _ = rand.Read(rootSeed[:])
	_, _ = rand.Read(issuerSeed[:])
	trust, err := pki.NewTrust([]byte("0123456789abcdef"), rootSeed, issuerSeed)
	require.NoError(tb, err)
	root, err := trust.Root(rootSeed)
	require.NoError(tb, err)
	return &cluster{tb: tb, network: network, trust: trust, root: root}
}

func (c *cluster) credential(id vault.Identity) *pki.Credential {
	credential, err := c.root.Issue(id)
	require.NoError(c.tb, err)
	return credential
}

type server struct {
	*wire.Server
	address            string
	echoed, blocked    atomic.Int64
	release            chan struct{}
	refuseCertificates atomic.Bool
}

func (c *cluster) serve(address string, id vault.NodeID) *server {
	s := &server{release: make(chan struct{})}
	s.Server = wire.NewServer(wire.ServerConfig{
		TLS:         pki.Tickets{Node: id, Keys: &c.ticketKeys[siteOf(id)]}.Issue(c.trust.ServerTLS(c.credential(nodeIdentity(id)))),
		ClientBytes: c.clientBytes,
		Identify: func(cert *x509.Certificate) (*vault.Identity, error) {
			if s.refuseCertificates.Load() {
				return nil, errors.New("it is revoked")
			}
			return pki.Identify(cert)
		},
	})
	echo.Handle(s, func(_ context.Context, _ *vault.Identity, in *blob) (*blob, error) {
		s.echoed.Add(1)
		return in, nil
	})
	sink.Handle(s, func(context.Context, *vault.Identity, *blob) (*blob, error) { return &blob{}, nil })
	block.Handle(s, func(ctx context.Context, _ *vault.Identity, in *blob) (*blob, error) {
		s.blocked.Add(1)
		defer s.blocked.Add(-1)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.release:
			return in, nil
		}
	})
	listener, err := c.network.Listen(address)
	require.NoError(c.tb, err)
	s.address = listener.Addr().String()
	go func() { assert.NoError(c.tb, s.Serve(listener)) }()
	c.tb.Cleanup(s.Close)
	return s
}

func (c *cluster) poolConfig(id vault.Identity) wire.PoolConfig {
	return wire.PoolConfig{Network: c.network, TLS: c.trust.ClientTLS(c.credential(id)), Identify: pki.Identify}
}

func (c *cluster) pool(id vault.Identity) *wire.Pool {
	pool := wire.NewPool(c.poolConfig(id))
	c.tb.Cleanup(pool.Close)
	return pool
}

// simulate runs a test on simulated time, with one server at "a".
func simulate(t *testing.T, test func(t *testing.T, c *cluster, network *testnet.Memory, a *server)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testnet.Memory{}
		c := newCluster(t, network)
		test(t, c, network, c.serve("a", 1))
	})
}

func call(t *testing.T, method wire.Method[blob, blob], to wire.Caller) error {
	_, err := method.Call(t.Context(), to, &blob{[]byte("hello")})
	return err
}

func start(t *testing.T, method wire.Method[blob, blob], to wire.Caller) <-chan error {
	done := make(chan error, 1)
	go func() { done <- call(t, method, to) }()
	synctest.Wait()
	return done
}

func requireKind(t *testing.T, kind vault.Kind, err error) {
	t.Helper()
	require.Equal(t, kind, vault.KindOf(err), "%v", err)
}

func TestConcurrentCallsOfEverySizeGetTheirOwnReplies(t *testing.T) {
	c := newCluster(t, wire.TCP{})
	s := c.serve("127.0.0.1:0", 1)
	config := c.poolConfig(source)
	config.Patience = time.Minute
	pool := wire.NewPool(config)
	defer pool.Close()
	var all sync.WaitGroup
	for _, size := range []int{0, 1, 499, 500, 501, 16 << 10, 240 << 10, 256 << 10, 3 << 20, wire.MaxMessageBytes} {
		for range min(20, 1+(16<<20)/(size+1)) {
			all.Go(func() {
				in := &blob{make([]byte, size)}
				_, _ = rand.Read(in.bytes)
				out, err := echo.Call(t.Context(), pool.At(s.address, 1), in)
				assert.True(t, assert.NoError(t, err) && bytes.Equal(in.bytes, out.bytes))
			})
		}
	}
	all.Wait()
	_, err := echo.Call(t.Context(), pool.At(s.address, 1), &blob{make([]byte, wire.MaxMessageBytes+1)})
	requireKind(t, vault.Invalid, err)
}

func TestErrorsKeepTheirKindAndPanicsAreContained(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		var answer func() error
		other.Handle(a, func(context.Context, *vault.Identity, *blob) (*blob, error) { return nil, answer() })
		for _, to := range []wire.Caller{c.pool(source).At("a", 1), a.Local(&source)} {
			for kind := vault.Failed; kind <= vault.Damaged; kind++ {
				answer = func() error { return vault.Errorf(kind, "100%% wrong") }
				err := call(t, other, to)
				requireKind(t, kind, err)
				require.EqualError(t, err, "100% wrong")
			}
			answer = func() error { panic("a bug") }
			requireKind(t, vault.Unknown, call(t, other, to))
			require.NoError(t, call(t, echo, to))
		}
	})
}

func TestRolesAndScreensRefuseBeforeTheHandler(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		requireKind(t, vault.Denied, call(t, echo, c.pool(vault.Identity{Name: "x", Roles: vault.RoleAuditor}).At("a", 1)))
		a.Screen(func(*vault.Identity, wire.Spec) error { return vault.Errorf(vault.Unavailable, "not caught up") })
		requireKind(t, vault.Unavailable, call(t, echo, c.pool(source).At("a", 1)))
		require.Zero(t, a.echoed.Load())
	})
}

func TestStrangersAreRefusedInOneLine(t *testing.T) {
	c, foreign := newCluster(t, wire.TCP{}), newCluster(t, wire.TCP{})
	s := c.serve("127.0.0.1:0", 1)
	check := func(config wire.PoolConfig, node vault.NodeID, kind vault.Kind, text string) {
		t.Helper()
		config.Patience = time.Minute
		pool := wire.NewPool(config)
		defer pool.Close()
		err := call(t, echo, pool.At(s.address, node))
		requireKind(t, kind, err)
		require.ErrorContains(t, err, text)
		require.NotContains(t, err.Error(), "\n")
	}
	check(foreign.poolConfig(source), 1, vault.Denied, "is not a node of the cluster")
	mixed := c.poolConfig(source)
	mixed.TLS = c.trust.ClientTLS(foreign.credential(source))
	check(mixed, 1, vault.Denied, "refused this credential")
	check(c.poolConfig(source), 2, vault.Unavailable, "node 1 answers there")
	s.refuseCertificates.Store(true)
	check(c.poolConfig(source), 1, vault.Denied, "it is revoked")
	require.Zero(t, s.echoed.Load())
}

func TestAPausedNodeFailsCallsSoonAndIsFoundAgain(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		to := c.pool(source).At("a", 1)
		done := start(t, block, to)
		resume, began := network.Pause("a"), time.Now()
		requireKind(t, vault.Unknown, <-done)
		require.LessOrEqual(t, time.Since(began), 1200*time.Millisecond)

		time.Sleep(time.Minute)
		began = time.Now()
		requireKind(t, vault.Unavailable, call(t, echo, to))
		require.Zero(t, time.Since(began), "the failure is remembered")

		resume()
		time.Sleep(time.Millisecond)
		require.NoError(t, call(t, echo, to))
	})
}

func TestASlowNodeEarnsPatience(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		done := start(t, block, c.pool(source).At("a", 1))
		for _, stall := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
			resume := network.Pause("a")
			time.Sleep(stall)
			resume()
			time.Sleep(time.Second)
		}
		close(a.release)
		require.NoError(t, <-done)
	})
}

func TestAStarvedNodeIsNotAskedForANewHandshake(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		pool := c.pool(source)
		done := start(t, block, pool.At("a", 1))
		resume, handshake := network.Pause("a"), pool.Sent()
		requireKind(t, vault.Unknown, <-done)
		time.Sleep(2 * time.Second)
		resume()
		synctest.Wait()
		require.NoError(t, call(t, echo, pool.At("a", 1)))
		require.Zero(t, a.blocked.Load(), "the call that was given up has been cancelled")
		require.Less(t, pool.Sent()-handshake, handshake)
	})
}

// lent is a request that is written from where it lies.
type lent struct{ blob }

func (l *lent) Lend() (wire.Message, [][]byte) { return &blob{}, [][]byte{l.bytes} }

func TestAPausedNodeSoonFailsACallThatIsStillBeingWritten(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		to, large := c.pool(source).At("a", 1), &lent{blob{make([]byte, 4<<20)}}
		require.NoError(t, to.Call(t.Context(), sink.Spec, large, &blob{}))
		defer network.Pause("a")()
		began := time.Now()
		requireKind(t, vault.Unknown, to.Call(t.Context(), sink.Spec, large, &blob{}))
		require.LessOrEqual(t, time.Since(began), 1200*time.Millisecond)
	})
}

func TestACallThatNeverLeftIsUnavailable(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		requireKind(t, vault.Unavailable, call(t, echo, c.pool(source).At("nowhere", 1)))
		resume := network.Pause("a")
		requireKind(t, vault.Unavailable, call(t, echo, c.pool(source).At("a", 1)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := echo.Call(ctx, c.pool(source).At("a", 1), &blob{})
		requireKind(t, vault.Unavailable, err)
		resume()
		time.Sleep(time.Minute)
		require.Zero(t, a.echoed.Load())
	})
}

func TestGivingUpEndsTheHandler(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := block.Call(ctx, c.pool(source).At("a", 1), &blob{})
		requireKind(t, vault.Unknown, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		require.Zero(t, a.blocked.Load())
	})
}

func TestAnIdleConnectionIsSilentAndComesBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, _ *server) {
		pool := c.pool(source)
		require.NoError(t, call(t, echo, pool.At("a", 1)))
		sent := pool.Sent()
		time.Sleep(time.Hour)
		require.Equal(t, sent, pool.Sent())
		require.False(t, pool.At("a", 1).Down())
		require.NoError(t, call(t, echo, pool.At("a", 1)))
		require.Greater(t, pool.Sent(), sent+sent/2, "it shook hands again")
	})
}

func TestClientsMeetBusyAndNodesDoNot(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		var all sync.WaitGroup
		var busy atomic.Int64
		for range 5 {
			to := c.pool(source).At("a", 1)
			for range 4<<10 + 1 {
				all.Go(func() {
					if err := call(t, block, to); err != nil {
						assert.Equal(t, vault.Busy, vault.KindOf(err))
						busy.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		require.EqualValues(t, 16<<10, a.blocked.Load())
		require.EqualValues(t, 4<<10+5, busy.Load())
		require.NoError(t, call(t, echo, c.pool(nodeIdentity(2)).At("a", 1)))
		close(a.release)
		all.Wait()
		require.NoError(t, call(t, echo, c.pool(source).At("a", 1)))
	})
}

func TestFailoverKeepsUnknownApartFromUnavailable(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		pool := c.pool(source)
		to := wire.Failover(pool.At("nowhere", 3), pool.At("a", 1), pool.At("b", 2))
		done := start(t, block, to)
		a.Close()
		requireKind(t, vault.Unknown, <-done)
		requireKind(t, vault.Unavailable, call(t, echo, to))
		require.True(t, wire.Down(to))
		c.serve("b", 2)
		require.NoError(t, call(t, echo, to))
	})
}

func TestFailoverPassesOverAPausedNodeAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		c.serve("b", 2)
		pool := c.pool(source)
		to := wire.Failover(pool.At("a", 1), pool.At("b", 2))
		resume := network.Pause("a")
		require.NoError(t, call(t, echo, to))
		began := time.Now()
		require.NoError(t, call(t, echo, to))
		require.Zero(t, time.Since(began))
		resume()
		time.Sleep(time.Millisecond)
		require.NoError(t, call(t, echo, to))
		require.EqualValues(t, 1, a.echoed.Load())
	})
}
