package storage_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR4_CleanupAtTheTwinTakesNothingOfAnUploadThatItHasYetToHearOf(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		held, heard := make(chan struct{}), make(chan struct{})
		hold := sync.OnceFunc(func() { close(held) })
		s.Steer(func(h *nodetest.HeldCall) error {
			relayed, _ := h.Request.(*catalog.Command)
			for _, command := range relayed.GetBatch().GetCommands() {
				if command.GetJoin() != nil {
					hold()
					return h.Until(heard)
				}
			}
			return h.Send()
		})
		var all sync.WaitGroup
		all.Go(func() {
			<-held
			time.Sleep(200 * time.Millisecond)
			time.AfterFunc(time.Second, func() { close(heard) })
			_, err := s.Client("").GC(t.Context())
			assert.NoError(t, err)
		})
		saved, err := s.Client("east").Backup(t.Context(), nodetest.Noise(5, 4<<20), client.BackupOptions{Source: "dump"})
		all.Wait()
		require.NoError(t, err)
		nodetest.Restores(t, s.Client("west"), saved.ID, nodetest.NoiseBytes(5, 4<<20))
	})
}
