package storage_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func warningsOf(s *nodetest.Steered) string {
	status, err := s.Client("").Status(s.T.Context())
	require.NoError(s.T, err)
	return strings.Join(status.Warnings, "\n")
}

func TestStatusNamesASourceThatItsQuotaRefuses(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: 100 << 10}))
		_, err := s.Client("west").Backup(t.Context(), nodetest.Noise(1, 200<<10), client.BackupOptions{Source: "greedy"})
		require.ErrorIs(t, err, client.Full)
		require.Contains(t, warningsOf(s), `"greedy"`)
		s.Save("east", "greedy")
		synctest.Wait() // The node that refused may be a follower, which applies the commit in this same instant.
		require.Empty(t, warningsOf(s))
	})
}

func TestABackupThatAQuotaCannotJudgeFailsSoon(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("").Backup(t.Context(), nodetest.Noise(1, 400<<10), client.BackupOptions{Source: "old"})
		require.NoError(t, err)
		require.NoError(t, s.Client("").SetQuota(t.Context(), client.Quota{Sources: "*", Bytes: 600 << 10}))
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.size" {
				return vault.Errorf(vault.Unavailable, "the cell does not answer")
			}
			return h.Send()
		})
		began := time.Now()
		_, err = s.Client("").Backup(t.Context(), nodetest.Noise(2, 1<<10), client.BackupOptions{Source: "old"})
		require.ErrorIs(t, err, client.Full)
		require.ErrorContains(t, err, "cannot be read now")
		require.Less(t, time.Since(began), 20*time.Second)
		require.Contains(t, warningsOf(s), `"old"`)

		s.Steer(nil)
		s.Save("", "old")
	})
}
