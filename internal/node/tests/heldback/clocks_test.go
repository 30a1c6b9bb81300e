//go:build unix

package heldback_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF62_FastClocksInAnotherHistoryDoNotPassTheLastGuardOfALock(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, id := t.Context(), s.Client(""), s.Save("east", "records")
		partHistories(s, func() {
			succeeds[*client.Listing](t)(admin.Lock(ctx, id, client.Span{Duration: 9 * time.Minute}))
		}, func() {
			s.Skew(s.Machines, 10*time.Minute)
			succeeds[*client.Receipt](t)(admin.Erase(ctx, id))
			s.Skew(s.Machines, 0)
		})

		awaitHeldBack(s, id)
		require.NoError(t, admin.Reinstate(ctx, id, "images"))
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestF62_FastClocksInAnotherHistoryDoNotPassTheLastGuardOfAKeep(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saved, err := saveOnce(s, "east", 1, client.Span{Duration: time.Minute})
		require.NoError(t, err)
		partHistories(s, func() {
			succeeds[*client.BackupResult](t)(saveOnce(s, "east", 1, client.Span{Duration: 30 * time.Minute}))
		}, func() {
			s.Skew(s.Machines, time.Hour)
			time.Sleep(4 * time.Minute)
			require.Empty(t, s.ListedAt(east))
			s.Skew(s.Machines, 0)
		})
		awaitHeldBack(s, saved.ID)
	})
}
