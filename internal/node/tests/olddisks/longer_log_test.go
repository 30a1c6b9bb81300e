package olddisks_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// West was rebuilt, so a node on its earlier disk has the longer log, and knows nothing of the erasure.
func TestR16_ATwinsNodeWithALongerOldLogHidesNoOtherWitness(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		for range 40 {
			s.Save("west", "other")
		}
		earlier := s.CopyDisks(west)
		s.Halt(west)
		for _, m := range west {
			m.Disk = disktest.New()
		}
		s.Boot(west)
		s.Healthy()
		images := s.CopyDisks(east)
		_, err := s.Client("").Erase(t.Context(), id)
		require.NoError(t, err)
		time.Sleep(time.Second)
		s.PutBack(west[:1], earlier)
		s.Halt(west[1:])
		s.PutBack(east, images)
		s.Boot(west[:2])
		s.BootAndSettle(east)
		require.ErrorIs(t, within(s.Cluster, east, west[:2]).WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil), client.NotFound)
	})
}
