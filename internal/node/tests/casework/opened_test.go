//go:build unix

package casework_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestACaseThatIsOpenIsReportedSoWhateverFailsAfterwards(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("", "records")
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cases.review" {
				giveUp()
				time.Sleep(time.Second)
			}
			return h.Send()
		})
		opened, err := s.Client("").OpenCase(ctx, "DSR-1", []string{"chart"}, []string{"*"}, time.Time{})
		require.Error(t, ctx.Err())
		require.NoError(t, err)
		stored, err := s.Client("").Case(t.Context(), "DSR-1")
		require.NoError(t, err)
		require.Equal(t, []any{stored.Paths, stored.Deadline, "open", true}, []any{opened.Paths, opened.Deadline, opened.State(), opened.Unchecked})
	})
}
