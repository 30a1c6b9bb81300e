package marks_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_AForcedStartIsAudited(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "records")
		east := s.Site(0)
		s.Halt(s.Machines)
		east[1].Config.ForceFromSurvivors = true
		s.BootAndSettle(east[:5])
		require.Len(t, s.ListedAt(0), 1)
		s.Boot(east[5:])
		s.Boot(s.Site(1))
		s.Healthy()
		s.RequireAudited("forced-start", "east-1")
	})
}

// Only two nodes still have a mark of the parked backup, and they are down when the cell meets its twin.
func TestR24_ANodeThatReturnsLateTellsOfALostParkedBackup(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := s.Site(0), s.Site(1)
		rollBack := s.Snapshot(east)
		s.Halt(west)
		time.Sleep(nodetest.SettleTime)
		_, err := s.Client("east").Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorContains(t, err, "is parked")
		time.Sleep(2 * time.Second) // every node has marked it by now
		rollBack()
		s.LoseStateFolders(east[2:])
		s.Boot(west)
		s.BootAndSettle(east[2:])
		s.Boot(east[:2])
		s.Healthy()
		require.Equal(t, 1, s.Recorded("east", "lost-parked"))
	})
}

func TestStatusDoesNotAdviseWaitingForACellThatHasLostItsLogAtBothSites(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Save("east", "records")
		s.Halt(s.Machines)
		s.SwapData(s.Site(0)[:5], nil)
		s.SwapData(s.Site(1)[:5], nil)
		s.BootAndSettle(s.Machines)
		status, err := s.Client("").Status(t.Context())
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Advice.Steps, "\n"), "A cell and its twin are both hit")

		// The runbook's steps.
		s.Halt(s.Machines)
		s.SwapData(s.Machines, nil)
		s.BootAndSettle(s.Machines)
		_, err = s.Client("").StartAfresh(t.Context(), "east", "the disks are gone")
		require.NoError(t, err)
		s.Healthy()
		s.Save("east", "records")
	})
}

func TestCleanupCountsAsHeldUpAtASiteThatRestartedAlone(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		heldUp := func() (some bool) {
			reply, err := api.Status.Call(t.Context(), s.Local(s.Site(0)[0]), new(api.StatusRequest))
			require.NoError(t, err)
			for report := range reply.Reports() {
				some = some || report.GetCell().GetCycleHeldUp()
			}
			return some
		}
		require.False(t, heldUp())
		s.Halt(s.Machines)
		s.BootAndSettle(s.Site(0))
		require.True(t, heldUp())
	})
}
