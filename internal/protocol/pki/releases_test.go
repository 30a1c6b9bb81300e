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

func TestOnlyThisProtocolAndTheFormerGetThroughTheHandshake(t *testing.T) {
	c := newCluster(t, 1)
	server, dialler := c.node(t, 0).ServerTLS(), c.node(t, 0).ClientTLS()
	client := c.ClientTLS(issue(t, c.issuer, vault.Identity{Roles: vault.RoleRestore}))
	last := []string{"lockvault/4", "lockvault/3", "lockvault/2"}

	_, err := handshake(server, asPrevious(client, last))
	require.NoError(t, err)
	for _, caller := range []*tls.Config{dialler, client} {
		for _, offered := range [][]string{last[1:], last[2:]} {
			_, err = handshake(server, asPrevious(caller, offered))
			require.ErrorContains(t, err, "application protocol")
		}
		_, err = handshake(asPrevious(server, last), caller)
		require.ErrorContains(t, err, "application protocol")
	}
}
