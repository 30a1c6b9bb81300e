package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

// Both sites go back to images of whole machines, which no mark can show, and erase a backup whose lock they have forgotten.
func TestR13_ALockedBackupSurvivesAnErasureInAnotherHistory(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, east, west, admin, id := t.Context(), s.site(0), s.site(1), s.client(""), s.save("east", "records")
		before := s.images(s.machines)
		s.healthy()
		_, err := admin.Lock(ctx, id, client.Span{Years: 7})
		require.NoError(t, err)
		locked := s.images(east)
		s.putBack(s.machines, before)
		s.boot(s.machines)
		s.healthy()
		require.ErrorIs(t, admin.Reinstate(ctx, id, "nothing is wrong"), client.NotFound)
		_, err = admin.Erase(ctx, id)
		require.NoError(t, err)

		s.putBack(east, locked)
		s.boot(east)
		time.Sleep(time.Minute)
		require.ErrorContains(t, admin.WaitHealthy(ctx, time.Second), id.String())
		require.ErrorIs(t, s.readAt("east", id), client.NotFound)
		_, err = admin.Receipt(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		require.NoError(t, s.client("west").Reinstate(ctx, id, "images"))
		s.healthy()
		_, err = admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		require.True(t, slices.ContainsFunc(collect(t, admin.Audit(ctx)), func(e *client.AuditEvent) bool {
			return e.Action == "reinstate" && e.By == "tester" && strings.Contains(e.Detail, "images")
		}))
		s.halt(s.machines)
		for name, alone := range map[string][]*machine{"east": east, "west": west} {
			s.boot(alone)
			time.Sleep(settleTime)
			require.NoError(t, s.readAt(name, id), name)
			s.halt(alone)
		}
	})
}
