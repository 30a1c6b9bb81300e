package wire_test

import (
	"crypto/tls"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// shelf holds one value, whatever the key.
type shelf struct {
	mu    sync.Mutex
	value []byte
	puts  int
}

func (s *shelf) Get([32]byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.value
}

func (s *shelf) Put(_ [32]byte, value []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.value = value
	s.puts++
}

func TestASessionResumesAtAnyNodeButOnlyForItsOwnClient(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *wire.Memory, a *server) {
		c.serve("b", 2)
		kept := &shelf{}
		visit := func(own *pki.Credential, address string, node vault.NodeID) (resumed bool, err error) {
			config := c.trust.ClientTLS(own)
			config.VerifyConnection = func(state tls.ConnectionState) error { resumed = state.DidResume; return nil }
			config = pki.KeepTickets(config, own, kept)
			pool := wire.NewPool(wire.PoolConfig{Network: c.network, TLS: config, Identify: pki.Identify})
			defer pool.Close()
			err = call(t, echo, pool.At(address, node))
			return resumed, err
		}
		served := func(own *pki.Credential, address string, node vault.NodeID) bool {
			t.Helper()
			resumed, err := visit(own, address, node)
			require.NoError(t, err)
			return resumed
		}
		laptop, neighbour, node := c.credential(source), c.credential(source), c.credential(nodeIdentity(3))
		require.False(t, served(laptop, "a", 1))
		first := kept.value
		require.True(t, served(laptop, "b", 2))
		require.Equal(t, first, kept.value, "a ticket that serves is not replaced")
		require.Equal(t, 2, kept.puts, "but the shelf hears that it is still wanted")

		kept.value[40]++
		require.False(t, served(laptop, "a", 1), "a damaged ticket costs only time")
		require.True(t, served(laptop, "a", 1), "and is replaced")
		require.False(t, served(neighbour, "a", 1), "another's ticket is of no use")

		require.False(t, served(node, "a", 1))
		_, err := visit(node, "a", 1)
		requireKind(t, vault.Denied, err)

		require.False(t, served(laptop, "a", 1))
		a.refuseCertificates.Store(true)
		resumed, err := visit(laptop, "a", 1)
		require.True(t, resumed)
		requireKind(t, vault.Denied, err)
	})
}
