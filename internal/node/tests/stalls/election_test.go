//go:build unix

package stalls_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// All nodes run and answer, but the votes of both sites are lost for a while, as in a storm of restores.
func TestR15_RestoresRideOutALongElection(t *testing.T) {
	const size, election = 200 << 10, 45 * time.Second
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saved, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "server"})
		require.NoError(t, err)
		began := time.Now().Add(2 * time.Second)
		var restores sync.WaitGroup
		restore := func() {
			var got bytes.Buffer
			assert.NoError(t, s.Client("").WriteFile(t.Context(), &got, saved.ID, "data", client.ReadOptions{BytesPerSecond: size / 10}))
			assert.True(t, bytes.Equal(nodetest.NoiseBytes(1, size), got.Bytes()))
			assert.Greater(t, time.Since(began), election, "it ended without the lease's word")
		}
		restores.Go(restore)
		time.Sleep(time.Until(began))
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cell.Exchange" {
				return vault.Errorf(vault.Busy, "lost")
			}
			return h.Send()
		})
		time.Sleep(5 * time.Second)
		restores.Go(restore)
		time.Sleep(election - 5*time.Second)
		s.Steer(nil)
		restores.Wait()
	})
}
