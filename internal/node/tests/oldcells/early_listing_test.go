package oldcells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR6_ATwinOnOldDisksDoesNotCallACommitDoneThatNobodyHasConfirmed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := s.Site(0), s.Site(1)
		rollBack, never := s.Snapshot(west), make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			if sent, ok := h.Request.(*catalog.Command); ok && h.Method == "twin.relay" && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				return h.Until(never)
			}
			if h.FromSite(1) && (h.Method == "rebuild.pull" || h.Method == "keys.reveal") { // a long backfill
				return h.Until(never)
			}
			return h.Send()
		})
		answer := make(chan error, 1)
		go func() {
			_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
			answer <- err
		}()
		s.Await("the commit is logged", func() bool { return s.HasLogged(east[0]) })
		rollBack()
		s.Boot(west)
		time.Sleep(5 * time.Second)
		require.Empty(t, s.ListedAt(0))
		s.Halt(east) // for good
		s.Steer(nil)
		require.ErrorIs(t, <-answer, client.Unknown)

		listed := s.ListedAt(1)
		require.Len(t, listed, 1)
		require.True(t, listed[0].Unconfirmed)
	})
}

func TestR8_ASiteListsWhatItHasYetToCopyAsCopying(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		west, backfill := s.Site(1), make(chan struct{})
		s.Save("east", "records")
		rollBack := s.Snapshot(west)
		id := s.Save("east", "records")
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.FromSite(1) && (h.Method == "rebuild.pull" || h.Method == "keys.reveal") {
				return h.Until(backfill)
			}
			return h.Send()
		})
		rollBack()
		s.BootAndSettle(west)
		listed := s.ListedAt(1)
		require.Equal(t, []bool{false, true}, []bool{listed[0].Copying, listed[1].Copying})
		newest, err := s.Client("west").Resolve(t.Context(), client.Latest, "records")
		require.NoError(t, err)
		require.Equal(t, id, newest)
		close(backfill)
		s.Healthy()
		require.False(t, s.ListedAt(1)[1].Copying)
	})
}
