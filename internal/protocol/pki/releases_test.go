package pki

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// asPrevious returns settings that agree on a protocol as those of 0.4.0 do.
func asPrevious(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"lockvault/2"}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != "lockvault/2" {
			return errors.New("another protocol")
		}
		return nil
	}
	return config
}

func TestNodesOfThePreviousReleaseAreRefusedAndItsClientsAreNot(t *testing.T) {
	c := newCluster(t, 1)
	server, dialler := c.node(t, 0).ServerTLS(), c.node(t, 0).ClientTLS()
	client := c.ClientTLS(issue(t, c.issuer, vault.Identity{Roles: vault.RoleRestore}))

	_, err := handshake(asPrevious(server), asPrevious(dialler))
	require.NoError(t, err)
	_, err = handshake(server, asPrevious(dialler))
	require.ErrorContains(t, err, "upgrade all nodes together")
	for _, caller := range []*tls.Config{dialler, client} {
		_, err = handshake(asPrevious(server), caller)
		require.ErrorContains(t, err, "upgrade all nodes together")
	}
	_, err = handshake(server, asPrevious(client))
	require.NoError(t, err)
}
