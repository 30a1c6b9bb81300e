//go:build unix

package access_test

import (
	"crypto/x509"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_A4_WholeMachinesGoBackAndTheTwinNeverHeardOfARevocation(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, admin, id := t.Context(), s.Site(0), s.Client("east"), s.Save("east", "web")
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: time.Hour}})
		require.NoError(t, err)
		images := s.CopyDisks(east)
		s.Halt(s.Site(1))
		_, err = admin.RevokeRecovery(ctx, "web")
		require.NoError(t, err)
		s.PutBack(east, images)
		s.BootAndSettle(east)
		holder, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer holder.Close()
		knowntest.Expect(t, holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil) != nil, "a revoked recovery credential restores nothing")
	})
}

func TestKnownBug_A24_ALateCopyOfAnIssueOvertakesARevocationThatIsThenRepeated(t *testing.T) {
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
		certificate, err := x509.ParseCertificate(issued.Certificates[0])
		require.NoError(t, err)
		identity, err := pki.Identify(certificate)
		require.NoError(t, err)

		// The revocation has chosen its date when the copy arrives, and its first try then fails to mark the record.
		var dated, lost atomic.Bool
		copied, answer := make(chan struct{}), make(chan error, 1)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "escrow.take" && !dated.Swap(true) {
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
		_, err = api.IssueCredentials.Call(ctx, to, issue)
		require.NoError(t, err)
		close(copied)
		told := <-answer
		require.True(t, lost.Load())
		if told != nil {
			require.ErrorIs(t, told, client.NotFound)
		}
		holder, err := s.Secrets.Client(*identity)
		require.NoError(t, err)
		revoked := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: holder.ClientTLS(), Identify: pki.Identify})
		defer revoked.Close()
		_, err = api.List.Call(ctx, revoked.At(gateway.Address, gateway.NodeID()), new(api.ListRequest))
		require.ErrorContains(t, err, "revoked")
		knowntest.Expect(t, told == nil, "a revocation that has ended a credential on record exits 0")
	})
}

func TestKnownBug_A25_ASiteOnOldDisksEndsAGoodRecoveryCredential(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "web")
		issued, err := s.Client("east").Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: time.Hour}})
		require.NoError(t, err)
		read := func() error {
			holder, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
			require.NoError(t, err)
			defer holder.Close()
			return holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil)
		}
		rollBack := s.Snapshot(s.Site(0))
		time.Sleep(time.Minute)
		require.NoError(t, read())
		rollBack()
		s.Boot(s.Site(0))
		s.Healthy()
		knowntest.Expect(t, read() == nil, "a recovery credential works for its stated life")
	})
}
