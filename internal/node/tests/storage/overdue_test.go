//go:build unix

package storage_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestErasedBytesAgeFromTheErasureWhileCleanupIsStalled(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var sweepsLeft atomic.Int64
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cleanup.sweep" && h.FromSite(1) && sweepsLeft.Add(-1) < 0 {
				return vault.Unavailable
			}
			return h.Send()
		})
		admin := s.Client("")
		ageAt := func(at int) float64 {
			status, err := admin.Status(t.Context())
			require.NoError(t, err)
			return float64(status.Sites[at].OldestDeadByteAge)
		}
		for round, sweeps := range []int64{0, 0, 1} {
			saved, err := admin.Backup(t.Context(), nodetest.Noise(uint64(round), 100<<10), client.BackupOptions{Source: "ward"})
			require.NoError(t, err)
			sweepsLeft.Store(sweeps)
			_, err = admin.Erase(t.Context(), saved.ID)
			require.NoError(t, err)
			_, err = admin.GC(t.Context())
			require.ErrorIs(t, err, client.Unavailable)
			time.Sleep(30 * time.Second)
			require.GreaterOrEqual(t, ageAt(1), 30.0)

			sweepsLeft.Store(1000)
			_, err = admin.GC(t.Context())
			require.NoError(t, err)
			require.Zero(t, ageAt(0)+ageAt(1))
		}
	})
}

// Its chunks are all shared, so the first cycle leaves nothing that would start a second.
func TestAnErasureThatFreesNothingStopsCounting(t *testing.T) {
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.CleanupInterval = int64(5 * time.Second) }, func(t *testing.T, s *nodetest.Steered) {
		admin := s.Client("")
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 1, FileBytes: 10}}
		n.MustBackUp("ward")
		copied := n.MustBackUp("ward")
		_, err := admin.GC(t.Context())
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		_, err = admin.Erase(t.Context(), copied.ID)
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].OldestDeadByteAge+status.Sites[1].OldestDeadByteAge)
	})
}
