//go:build unix

package oldcells_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// requireEverywhere demands that each of the machines has one backup, and not another.
func requireEverywhere(s *nodetest.Steered, machines []*nodetest.Machine, kept, erased client.BackupID) {
	for _, m := range machines {
		s.Await(m.Config.Self().Name+" has the cell's history", func() (so bool) {
			s.View(m, func(r rsm.Reader) { so = catalog.GetBackup(r, kept) != nil && catalog.GetBackup(r, erased) == nil })
			return so
		})
	}
}

func TestR16_ACellOnOldDisksAsksItsTwinThoughANodeRanAllAlong(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, erased := s.Site(0), s.Save("east", "erased")
		stale, rest := east[6], slices.Delete(slices.Clone(east), 6, 7)
		rollBack := s.Snapshot(rest)
		resume := stale.Process.Mute()
		kept := s.Save("east", "kept")
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		rollBack()
		resume()
		s.Boot(rest)
		s.Healthy()
		require.Error(t, s.ReadAt("east", erased))
		require.NoError(t, s.ReadAt("east", kept))
		requireEverywhere(s, east, kept, erased)
	})
}

func TestR16_ANodeThatRanAllAlongDoesNotVouchForAnotherHistory(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, erased := s.Site(0), s.Site(1), s.Save("east", "erased")
		rest, stale := east[:len(east)-1], east[len(east)-1]
		rollBack := s.Snapshot(rest)
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)

		resume := stale.Process.Mute()
		rollBack()
		s.Boot(rest)
		nodetest.Split(east, west)
		time.Sleep(nodetest.SettleTime)
		require.Error(t, s.ReadAt("east", erased))
		resume()
		time.Sleep(15 * time.Minute)
		require.Error(t, s.ReadAt("east", erased))
		nodetest.Join(east, west)
		s.Healthy()
		require.Error(t, s.ReadAt("east", erased))
		requireEverywhere(s, east, s.Save("east", "kept"), erased)
	})
}

func TestR16_ANodeThatStartsLateTakesTheHistoryThatItsCellWentOnWith(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, erased := s.Site(0), s.Save("east", "erased")
		rest, late := east[:len(east)-1], east[len(east)-1:]
		rollBack := s.Snapshot(rest)
		for _, source := range []string{"a", "bb", "ccc", "dddd", "eeeee", "ffffff"} {
			s.Save("east", source)
		}
		s.Halt(late)
		rollBack()
		s.Boot(rest)
		time.Sleep(nodetest.SettleTime)
		kept := s.Save("east", "kept")
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.Boot(late)
		s.Healthy()
		requireEverywhere(s, east, kept, erased)
	})
}
