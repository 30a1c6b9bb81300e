package histories_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East's look at its twin is held up, which stretches the moment before it notices what has returned.
func TestNO3_NoClusterIsHealthyUntilItsHistoriesHaveMet(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		west, old := s.Site(1), s.CopyDisks(s.Machines)
		id := s.Save("east", "first")
		newer := imagesOf(west)
		s.PutBack(s.Machines, old)
		s.Boot(s.Machines)
		s.Healthy()
		s.Save("east", "second")

		s.PutBack(west, newer)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "rebuild.progress" && h.FromSite(nodetest.East) {
				return vault.Unavailable
			}
			return h.Send()
		})
		s.Boot(west)
		require.Error(t, s.Client("").WaitHealthy(t.Context(), 20*time.Second))
		s.RequireProblem("", id.String())

		s.Steer(nil)
		s.Healthy()
		s.Halt(west)
		require.NoError(t, s.ReadAt("east", id))
	})
}
