//go:build unix

package shapes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East's second cell starts once with its disks unmounted, and gets them back when west is down.
func TestR16_DisksFromBeforeACellWasRebuiltDoNotPassForTheLastCopy(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		second, source, seed := s.Site(0)[config.MinCellNodes:], "a", uint64(0)
		for s.Save("", source).Cell() != 0 { // so that no mark of the second cell counts a commit
			source += "a"
		}
		packs := func() (count uint64) {
			time.Sleep(time.Second)
			s.View(second[0], func(r rsm.Reader) { count = packdir.Sum(r).Packs })
			return count
		}
		addPacks := func(count uint64) (ids []client.BackupID) {
			for wanted := packs() + count; packs() < wanted; seed++ {
				saved, err := s.Client("").Backup(t.Context(), nodetest.Noise(100+seed, 2<<20), client.BackupOptions{Source: source})
				require.NoError(t, err)
				ids = append(ids, saved.ID)
			}
			return ids
		}
		for _, id := range addPacks(4) {
			_, err := s.Client("").Erase(t.Context(), id)
			require.NoError(t, err)
		}
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
		s.Halt(second)
		unmounted := swapData(s, second, nil)
		s.Boot(second)
		s.Healthy()
		addPacks(1)

		s.Halt(s.Site(1))
		s.Halt(second)
		swapData(s, second, unmounted)
		s.BootAndSettle(second)
		_, err = s.Client("east").Reshape(t.Context(), withNodes(s, withNodes(s, &client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes), 1, 1, config.MinCellNodes))
		require.ErrorContains(t, err, "could drop the last copies")
	})
}

func TestR16_DisksOfAHistoryThatWasGivenUpRestoreNothingErasedSince(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, west, id := t.Context(), s.Site(0), s.Site(1), s.Save("east", "records")
		old := s.CopyDisks(s.Machines)
		for range 3 {
			_, err := s.Client("").Erase(ctx, s.Save("east", "later"))
			require.NoError(t, err)
		}
		s.Halt(s.Machines)
		mislaid := swapData(s, s.Machines, old)
		s.BootAndSettle(s.Machines)
		_, err := s.Client("").AcceptOld(ctx, "east", "both were restored from tape")
		require.NoError(t, err)
		s.Healthy()
		_, err = s.Client("").Erase(ctx, id)
		require.NoError(t, err)

		s.Halt(s.Machines)
		present := swapData(s, s.Machines, mislaid)
		for at, name := range nodetest.SiteNames {
			s.BootAndSettle(s.Site(at))
			require.ErrorIs(t, s.ReadAt(name, id), client.Unavailable)
			requireProblem(s, name, "from before an operator's accept-old")
			s.Halt(s.Site(at))
		}

		swapData(s, west, present[len(east):])
		s.Boot(s.Machines)
		s.Healthy()
		s.Halt(s.Machines)
		s.BootAndSettle(east)
		require.ErrorIs(t, s.ReadAt("east", id), client.NotFound)
	})
}
