package pki

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// asPrevious returns settings that agree on a protocol as those of an earlier program do.
func asPrevious(config *tls.Config, offered []string) *tls.Config {
	config = config.Clone()
	config.NextProtos = offered
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != offered[0] {
			return errors.New("another protocol")
		}
		return nil
	}
	return config
}

func TestNodesOfThePreviousReleaseAreRefusedAndItsClientsAreNot(t *testing.T) {
	requireOnlyClientsJoin(t, "lockvault/2")
	requireOnlyClientsJoin(t, "lockvault/3", "lockvault/2")
}

func requireOnlyClientsJoin(t *testing.T, offered ...string) {
	c := newCluster(t, 1)
	server, dialler := c.node(t, 0).ServerTLS(), c.node(t, 0).ClientTLS()
	client := c.ClientTLS(issue(t, c.issuer, vault.Identity{Roles: vault.RoleRestore}))

	_, err := handshake(asPrevious(server, offered), asPrevious(dialler, offered))
	require.NoError(t, err)
	_, err = handshake(server, asPrevious(dialler, offered))
	require.ErrorContains(t, err, "upgrade all nodes together")
	for _, caller := range []*tls.Config{dialler, client} {
		_, err = handshake(asPrevious(server, offered), caller)
		require.ErrorContains(t, err, "upgrade all nodes together")
	}
	_, err = handshake(server, asPrevious(client, offered))
	require.NoError(t, err)
}
