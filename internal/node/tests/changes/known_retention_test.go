//go:build unix

package changes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_T3_ALockThatAPolicyOwesIsNotShown(t *testing.T) {
	var shown bool
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		s.SetPolicy(time.Hour, 7)
		time.Sleep(time.Second)
		s.Steer(func(h *nodetest.HeldCall) error { // which keeps the leader from its next look
			if probe, ok := h.Request.(interface{ GetTick() bool }); ok && probe.GetTick() && h.FromSite(0) && h.ToCell {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.Send()
		})
		id := s.Save("east", "db")
		findings := nodetest.Collect(t, s.Client("west").Search(ctx, []string{"data"}, []string{"*"}))
		require.Len(t, findings, 1)
		shown = findings[0].Protected != ""
		s.Steer(nil)
		_, err := admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
	})
	knowntest.Expect(t, shown, "a search calls a backup due only if it can be erased")
}
