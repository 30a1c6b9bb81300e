package wire_test

import (
	"context"
	"crypto/tls"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

type cache struct {
	mu     sync.Mutex
	values map[[32]byte][]byte
}

func (c *cache) Get(key [32]byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values[key]
}

func (c *cache) Put(key [32]byte, value []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values == nil {
		c.values = map[[32]byte][]byte{}
	}
	c.values[key] = value
}

func (c *cluster) sessions(own *pki.Credential, date int64, kept *cache) *pki.Sessions {
	return c.trust.NewSessions(own, date, kept, func(id vault.NodeID) (vault.Site, bool) { return siteOf(id), true })
}

// How a visit connected.
const (
	resumed = "resumed with CurveP256"
	full    = "began with SecP256r1MLKEM768"
)

// visitor is a client that notes how its last handshake went.
type visitor struct {
	*cluster
	own   *pki.Credential
	date  int64
	cache cache
	how   string
	offer *tls.Config // if set, it is offered whatever the client's own checks say
}

func (v *visitor) noting(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		v.how = map[bool]string{true: "resumed", false: "began"}[state.DidResume] + " with " + state.CurveID.String()
		return verify(state)
	}
	return config
}

func (v *visitor) Resume(node vault.NodeID) *tls.Config {
	if v.offer != nil {
		return v.noting(v.offer)
	}
	return v.noting(v.sessions(v.own, v.date, &v.cache).Resume(node))
}

func (v *visitor) Begin(node vault.NodeID) *tls.Config {
	return v.noting(v.sessions(v.own, v.date, &v.cache).Begin(node))
}

func (v *visitor) try(method wire.Method[blob, blob], address string, node vault.NodeID) error {
	pool := wire.NewPool(wire.PoolConfig{Network: v.network, Sessions: v, Identify: pki.Identify})
	defer pool.Close()
	_, err := method.Call(v.tb.Context(), pool.At(address, node), &blob{})
	v.offer = nil
	return err
}

func (v *visitor) visit(address string, node vault.NodeID) string {
	v.tb.Helper()
	require.NoError(v.tb, v.try(echo, address, node))
	return v.how
}

// withSessions runs a test with nodes 1 and 2 at "a" and "b", and one of the other site at "far".
func withSessions(t *testing.T, test func(t *testing.T, c *cluster, a *server, laptop *visitor)) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		c.serve("b", 2)
		c.serve("far", firstFarNode)
		c.ticketKeys[0].Add(pki.NewTicketKey())
		c.ticketKeys[1].Add(pki.NewTicketKey())
		test(t, c, a, &visitor{cluster: c, own: c.credential(source)})
	})
}

func TestASessionResumesAtAnyNodeOfItsSiteButOnlyForItsOwnClient(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		require.Equal(t, full, laptop.visit("a", 1))
		require.Equal(t, full, laptop.visit("far", firstFarNode))
		first := maps.Clone(laptop.cache.values)
		require.Equal(t, resumed, laptop.visit("b", 2))
		require.Equal(t, resumed, laptop.visit("far", firstFarNode))
		require.Equal(t, first, laptop.cache.values, "a resumed session is not renewed")

		neighbour := &visitor{cluster: c, own: c.credential(source), cache: cache{values: first}}
		require.Equal(t, full, neighbour.visit("a", 1), "another's session is of no use")

		for _, value := range laptop.cache.values {
			require.Less(t, len(value), len(c.credential(nodeIdentity(1)).Certificate)+350, "it holds one certificate, and the ticket none")
			value[40]++
		}
		require.Equal(t, full, laptop.visit("a", 1), "a damaged session costs only time")
		require.Equal(t, resumed, laptop.visit("a", 1), "and is replaced")

		node := &visitor{cluster: c, own: c.credential(nodeIdentity(3))}
		require.Equal(t, full, node.visit("a", 1))
		require.Equal(t, full, node.visit("a", 1), "a node gets no ticket")
	})
}

func TestAResumedClientIsWhoItsCertificateSaid(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, a *server, _ *visitor) {
		who, seen := wire.NewMethod[blob, blob]("who", vault.AnyUser, wire.Ordinary), []vault.Identity{}
		who.Handle(a, func(_ context.Context, from *vault.Identity, in *blob) (*blob, error) {
			seen = append(seen, *from)
			return in, nil
		})
		id := vault.Identity{Name: "Zoë", Serial: pki.NewSerial(), Roles: vault.RoleSource | vault.RoleAuditor, Source: "db", Expires: 2e9, Made: 7, Recovery: true, Site: 1}
		id.Generation, id.Proofs = 2, "\x00proofs"
		user := &visitor{cluster: c, own: c.credential(id)}
		id.Key = string(pki.PublicKey(user.own.Key))
		require.NoError(t, user.try(who, "a", 1))
		require.NoError(t, user.try(who, "a", 1))
		require.Equal(t, resumed, user.how)
		require.Equal(t, []vault.Identity{id, id}, seen)
	})
}

func TestNoNodePassesForAnotherByResuming(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		laptop.visit("a", 1)
		laptop.visit("far", firstFarNode)
		require.ErrorContains(t, laptop.try(echo, "b", 1), "node 2 answers there, not node 1")
		require.ErrorContains(t, laptop.try(echo, "a", firstFarNode), "node 1 answers there, not node 100")

		t.Log("even if it answers to the other site's node's name")
		liar := wire.NewServer(wire.ServerConfig{
			TLS: pki.Tickets{Node: firstFarNode, Keys: &c.ticketKeys[0]}.Issue(c.trust.ServerTLS(c.credential(nodeIdentity(1)))), Identify: pki.Identify,
		})
		defer liar.Close()
		listener, err := c.network.Listen("liar")
		require.NoError(t, err)
		go func() { _ = liar.Serve(listener) }()
		require.ErrorContains(t, laptop.try(echo, "liar", firstFarNode), "node 1 answers there, not node 100")
		require.Equal(t, resumed, laptop.visit("far", firstFarNode))
	})
}

func TestASessionEndsWithItsKey(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		laptop.visit("a", 1)
		inTime, late := laptop.Resume(1), laptop.Resume(1)
		for range 5 {
			time.Sleep(24 * time.Hour)
			require.Equal(t, resumed, laptop.visit("a", 1))
		}
		time.Sleep(48*time.Hour - time.Minute)
		require.Nil(t, laptop.Resume(1), "the client does not offer what may have ended")
		laptop.offer = inTime
		require.Equal(t, resumed, laptop.visit("a", 1))
		time.Sleep(2 * time.Minute)
		require.Empty(t, c.ticketKeys[0].All())
		laptop.offer = late
		require.Equal(t, full, laptop.visit("a", 1))
	})
}

func TestASessionEndsWithTheNodesCertificate(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		const date = 1_800_000_000
		renewer, err := c.trust.NewRenewer(c.credential(nodeIdentity(3)), func() int64 { return date })
		require.NoError(t, err)
		s := wire.NewServer(wire.ServerConfig{TLS: pki.Tickets{Node: 3, Keys: &c.ticketKeys[0]}.Issue(renewer.ServerTLS()), Identify: pki.Identify})
		defer s.Close()
		echo.Handle(s, func(_ context.Context, _ *vault.Identity, in *blob) (*blob, error) { return in, nil })
		listener, err := c.network.Listen("c")
		require.NoError(t, err)
		go func() { _ = s.Serve(listener) }()
		laptop.date = pki.Expiry(date)
		require.Equal(t, full, laptop.visit("c", 3))
		require.Equal(t, resumed, laptop.visit("c", 3))
		laptop.date++
		require.ErrorContains(t, laptop.try(echo, "c", 3), "expired")
	})
}

func TestOnlyAPostQuantumHandshakeEarnsATicket(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		config := laptop.Begin(1)
		config.CurvePreferences = []tls.CurveID{tls.CurveP256}
		pool := wire.NewPool(wire.PoolConfig{Network: c.network, TLS: config, Identify: pki.Identify})
		defer pool.Close()
		require.ErrorIs(t, call(t, echo, pool.At("a", 1)), vault.Unavailable)
		require.Empty(t, laptop.cache.values)
	})
}

func TestAProgramOfTheFormerProtocolIsToldToUpgrade(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		offering := func(config *tls.Config, protocol string) error {
			verify := config.VerifyConnection
			config.NextProtos, config.VerifyConnection = []string{protocol}, func(state tls.ConnectionState) error {
				state.NegotiatedProtocol = vault.Protocol // each release is content with its own
				return verify(state)
			}
			pool := wire.NewPool(wire.PoolConfig{Network: c.network, TLS: config, Identify: pki.Identify})
			defer pool.Close()
			return call(t, echo, pool.At("a", 1))
		}
		err := offering(laptop.Begin(1), vault.FormerProtocol)
		require.ErrorIs(t, err, vault.Failed)
		require.ErrorContains(t, err, "upgrade this client")
		require.Nil(t, laptop.Resume(1), "a ticket would let it in the next time")
		require.ErrorIs(t, offering(laptop.Begin(1), "lockvault/3"), vault.Unavailable)
		require.ErrorIs(t, offering(c.poolConfig(nodeIdentity(2)).TLS, vault.FormerProtocol), vault.Unavailable)
		require.NoError(t, offering(laptop.Begin(1), vault.Protocol))
		require.NotNil(t, laptop.Resume(1))
	})
}

func TestF191_NoSessionOutlastsTheRemovalOfANode(t *testing.T) {
	withSessions(t, func(t *testing.T, c *cluster, _ *server, laptop *visitor) {
		require.Equal(t, full, laptop.visit("a", 1))
		sessions := c.sessions(laptop.own, 0, &laptop.cache)
		require.NotNil(t, sessions.Resume(2))
		sessions.Departures = func() uint32 { return 1 }
		require.Nil(t, sessions.Resume(2), "a client that knows of it offers none")
		c.ticketKeys[0].Spent = func(pki.TicketKeyID, []byte) bool { return true }
		require.Equal(t, full, laptop.visit("b", 2), "and a node takes none")
	})
}
