//go:build unix

package shapes_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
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

func TestR16_ASitesOwnDisksAreWholeAfterOneStartWithoutThem(t *testing.T) {
	for name, loseWest := range map[string]func(*nodetest.Steered){
		"replaced": func(s *nodetest.Steered) {
			reshape(s, withNodes(s, &client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
		},
		"emptied": func(s *nodetest.Steered) {
			swapData(s, s.Site(1), nil)
			s.Boot(s.Site(1))
			s.Healthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, id := s.Site(0), s.Save("east", "records")
				time.Sleep(nodetest.SettleTime)
				s.Halt(east)
				own := swapData(s, east, nil)
				s.Boot(east)
				s.Healthy()
				time.Sleep(nodetest.SettleTime)
				s.Halt(s.Machines)
				swapData(s, east, own)
				s.BootAndSettle(east)
				loseWest(s)
				require.NoError(t, s.ReadAt("east", id))
			})
		})
	}
}

// givenUp is a cluster that is down. It went on after accept-old, and has erased a backup since.
type givenUp struct {
	erased client.BackupID
	// These are of every machine: the disks that were given up, those from just before the erasure, and the last.
	mislaid, stale, present []*disktest.Disk
}

// giveUpAHistory leaves the machines with the mislaid disks, which count more commits and erasures than the marks.
func giveUpAHistory(s *nodetest.Steered) (g givenUp) {
	ctx := s.T.Context()
	g.erased = s.Save("east", "records")
	old := s.CopyDisks(s.Machines)
	for range 3 {
		_, err := s.Client("").Erase(ctx, s.Save("east", "later"))
		require.NoError(s.T, err)
	}
	s.Halt(s.Machines)
	g.mislaid = swapData(s, s.Machines, old)
	s.BootAndSettle(s.Machines)
	_, err := s.Client("").AcceptOld(ctx, "east", "both were restored from tape")
	require.NoError(s.T, err)
	s.Healthy()
	time.Sleep(nodetest.SettleTime)
	g.stale = s.CopyDisks(s.Machines)
	_, err = s.Client("").Erase(ctx, g.erased)
	require.NoError(s.T, err)
	s.Halt(s.Machines)
	g.present = swapData(s, s.Machines, g.mislaid)
	return g
}

func TestR16_DisksOfAHistoryThatWasGivenUpRestoreNothingErasedSince(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, g := s.Site(0), s.Site(1), giveUpAHistory(s)
		for at, name := range nodetest.SiteNames {
			s.BootAndSettle(s.Site(at))
			require.ErrorIs(t, s.ReadAt(name, g.erased), client.Unavailable)
			requireProblem(s, name, "from before an operator's accept-old")
			s.Halt(s.Site(at))
		}

		swapData(s, west, g.present[len(east):])
		s.Boot(s.Machines)
		s.Healthy()
		s.Halt(s.Machines)
		s.BootAndSettle(east)
		require.ErrorIs(t, s.ReadAt("east", g.erased), client.NotFound)
	})
}

func TestR16_AHistoryThatWasGivenUpAndAnOldCopyOfTheNextDoNotAddUp(t *testing.T) {
	for name, running := range map[string][vault.Sites]int{"one stale node": {8, 1}, "one node that was given up": {1, 8}, "both whole": {8, 8}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, g := s.Site(0), s.Site(1), giveUpAHistory(s)
				swapData(s, west, g.stale[len(east):])
				s.BootAndSettle(slices.Concat(east[:running[0]], west[:running[1]]))
				require.ErrorIs(t, s.ReadAt("", g.erased), client.Unavailable)
			})
		})
	}
}
