package shapes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The new node's log is the best, so the cell goes by it. It names secrets that were made after the old disks were copied.
func TestR21_OldDisksOpenAKeyThatWasWrappedAnewSince(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := slices.Clone(s.Site(0)), slices.Clone(s.Site(1))
		var ids []client.BackupID
		for i := range 6 {
			ids = append(ids, s.Save("east", strings.Repeat("a", i+1)))
		}
		stayers := east[1:]
		old := s.CopyDisks(stayers)
		added := s.Reshape(s.WithNodes(&client.Reshaping{Drain: []uint32{uint32(east[0].Config.ID)}}, 0, 0, 1))
		s.Halt(east[:1])
		s.Boot(added)
		s.Healthy()
		_, err := s.Client("").Erase(t.Context(), ids[0])
		require.NoError(t, err)

		s.Halt(slices.Concat(stayers, added, west))
		s.SwapData(stayers, old)
		s.BootAndSettle(added)
		s.BootAndSettle(stayers)
		require.ErrorIs(t, s.ReadAt("east", ids[0]), client.NotFound)
		for _, id := range ids[1:] {
			require.NoError(t, s.ReadAt("east", id))
		}
		s.Boot(s.ReshapeBy(s.Client("east"), replacing(s, 1)))
		s.Healthy()
		for _, id := range ids[1:] {
			require.NoError(t, s.ReadAt("west", id))
		}
	})
}
