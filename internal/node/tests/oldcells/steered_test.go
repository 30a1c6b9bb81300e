package oldcells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Every test on this rig relies on its holding a call up, and on its putting old disks back.
func TestTheSteeredRigHoldsCallsUpAndRollsBack(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, open := s.Site(0), s.Site(1), make(chan struct{})
		backupsAt := func(m *nodetest.Machine) (count uint64) {
			s.View(m, func(r rsm.Reader) { count, _ = catalog.Totals(r) })
			return count
		}
		s.Save("east", "first")
		rollBack := s.Snapshot(west)
		s.Steer(func(h *nodetest.HeldCall) error {
			if sent, ok := h.Request.(*catalog.Command); ok && h.FromSite(0) && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				return h.Until(open)
			}
			return h.Send()
		})
		saved := make(chan error, 1)
		go func() {
			_, err := s.Client("east").Backup(t.Context(), client.FromFS(nodetest.Archive{Files: 2, FileBytes: 9 << 10}), client.BackupOptions{Source: "second"})
			saved <- err
		}()
		s.Await("the home has logged the commit", func() bool { return backupsAt(east[0]) == 2 })
		time.Sleep(time.Second)
		require.EqualValues(t, 1, backupsAt(west[0]))
		close(open)
		require.NoError(t, <-saved)

		s.Halt(east)
		rollBack()
		s.Boot(west)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, backupsAt(west[0]))
	})
}
