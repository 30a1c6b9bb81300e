//go:build unix

package access_test

import (
	"crypto/x509"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR18_ALateCopyOfAnIssueThatOvertakesARevocationIsRevokedWithIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, gateway := t.Context(), s.Machines[0].Config.Self()
		issuer, err := s.Secrets.Client(vault.Identity{Name: "issuer", Roles: vault.RoleAdmin})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: issuer.ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		to := pool.At(gateway.Address, gateway.NodeID())
		ticket, err := api.GetTicket.Call(ctx, to, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: new(uint32(0))})
		require.NoError(t, err)
		issue := &api.IssueRequest{Ticket: ticket, Credentials: []*api.Credential{
			{Name: "leaver", Serial: pki.NewSerial(), Roles: uint32(vault.RoleRestore), PublicKey: pki.PublicKey(pki.NewKey())},
		}}
		issued, err := api.IssueCredentials.Call(ctx, to, issue)
		require.NoError(t, err)

		// The revocation has chosen its date when the copy arrives, and its first try then fails to mark the record.
		var dated, lost atomic.Bool
		copied, answer := make(chan struct{}), make(chan error, 1)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "records.change" && !dated.Swap(true) {
				return h.Until(copied)
			}
			if command, ok := h.Request.(*enrol.Command); ok && command.Credentials[0].Revoked && !lost.Swap(true) {
				return vault.Errorf(vault.Unknown, "the call was lost")
			}
			return h.Send()
		})
		go func() { _, err := s.Client("east").Revoke(ctx, "leaver"); answer <- err }()
		s.Await("the revocation has its date", dated.Load)
		time.Sleep(100 * time.Millisecond)
		again, err := api.IssueCredentials.Call(ctx, to, issue)
		require.NoError(t, err)
		close(copied)
		require.NoError(t, <-answer, "a revocation that has ended a credential on record exits 0")
		require.True(t, lost.Load())
		for _, der := range [][]byte{issued.Certificates[0], again.Certificates[0]} {
			certificate, err := x509.ParseCertificate(der)
			require.NoError(t, err)
			identity, err := pki.Identify(certificate)
			require.NoError(t, err)
			holder, err := s.Secrets.Client(*identity)
			require.NoError(t, err)
			revoked := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: holder.ClientTLS(), Identify: pki.Identify})
			defer revoked.Close()
			_, err = api.List.Call(ctx, revoked.At(gateway.Address, gateway.NodeID()), new(api.ListRequest))
			require.ErrorContains(t, err, "revoked")
		}
	})
}
