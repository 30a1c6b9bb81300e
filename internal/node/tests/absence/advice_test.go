//go:build unix

package absence_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Only the first cell has forgotten backups, and needs the word. The second is short of the packs that those had.
func TestAfterAcceptOldStatusAsksOnlyForThePacksThatBackupsNeed(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		kept, east := c.addPacks(1), c.Site(0)
		older := c.CopyDisks(east)
		c.addPacks(1)
		c.Halt(c.Machines)
		c.SwapData(east, older)
		c.BootAndSettle(east)
		require.Contains(c.T, c.whatWorks(), "Some backups cannot be restored")

		_, err := c.Client("east").AcceptOld(c.T.Context(), "east", "west is destroyed")
		require.NoError(c.T, err)
		time.Sleep(2 * nodetest.SettleTime)
		for _, id := range kept {
			require.NoError(c.T, c.ReadAt("east", id))
		}
		require.Contains(c.T, c.whatWorks(), "Every backup can be restored")
		require.NoError(c.T, c.replaceWest())
	})
}

func TestStatusSaysThatALoneCellLacksPacksThatBackupsNeed(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		older := c.CopyDisks(c.machines)
		c.addPacks(1)
		c.standAloneOn(older)
		time.Sleep(nodetest.SettleTime)
		require.Contains(c.T, c.whatWorks(), "Some backups cannot be restored")
		require.ErrorContains(c.T, c.replaceWest(), "could drop the last copies")
	})
}

// The twins compare their records again and again, which must not hide why they stay closed.
func TestWithBothSitesOnOldDisksStatusDoesNotSayToWait(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		said := func() (problems, steps string) {
			status, err := s.Client("").Status(t.Context())
			require.NoError(t, err)
			return strings.Join(status.Problems, "\n"), strings.Join(status.Advice.Steps, "\n")
		}
		s.Save("east", "records")
		older := s.CopyDisks(s.Machines)
		_, err := s.Client("").Erase(t.Context(), s.Save("east", "later"))
		require.NoError(t, err)
		s.Halt(s.Machines)
		s.SwapData(s.Machines, older)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "rebuild.registry" { // which follows the records
				time.Sleep(time.Second)
			}
			return h.Send()
		})
		s.BootAndSettle(s.Machines)
		time.Sleep(nodetest.SettleTime)
		for range 5 {
			problems, steps := said()
			require.Equal(t, 2, strings.Count(problems, "accept-old"), problems)
			require.Contains(t, steps, "accept-old")
			require.NotContains(t, steps, "Wait")
			time.Sleep(300 * time.Millisecond)
		}

		s.Steer(nil)
		_, err = s.Client("").AcceptOld(t.Context(), "east", "both were restored from tape")
		require.NoError(t, err)
		s.Healthy()
		s.Halt(s.Site(1))
		time.Sleep(nodetest.SettleTime)
		problems, steps := said()
		require.NotContains(t, problems+steps, "accept-old")
	})
}
