//go:build unix

package node_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_L13_TheMapCrossesAheadOfItsAuditEntryAndTheFirstSiteIsDestroyed(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		s.save("east", "ward")
		s.steer(func(h *heldCall) error {
			if h.method == "twin.relay" {
				return vault.Unavailable
			}
			return h.send()
		})
		_, _ = s.client("east").HoldSources(t.Context(), "ward", "matter", "court order") // the listing shows what became of it
		s.loseEast()
		holds, err := s.client("").SourceHolds(t.Context())
		require.NoError(t, err)
		knowntest.Expect(t, len(holds) == s.recorded("east", "hold"), "each hold on a source is in the audit trail")
	})
}

func TestKnownBug_A4_WholeMachinesGoBackAndTheTwinNeverHeardOfARevocation(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, east, admin, id := t.Context(), s.site(0), s.client("east"), s.save("east", "web")
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: time.Hour}})
		require.NoError(t, err)
		images := s.copyDisks(east)
		s.halt(s.site(1))
		_, err = admin.RevokeRecovery(ctx, "web")
		require.NoError(t, err)
		s.putBack(east, images)
		s.bootAndSettle(east)
		holder, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.network})
		require.NoError(t, err)
		defer holder.Close()
		knowntest.Expect(t, holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil) != nil, "a revoked recovery credential restores nothing")
	})
}
