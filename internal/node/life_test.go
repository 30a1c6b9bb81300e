//go:build unix

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// requireEverywhere demands that each of the machines has one backup, and not another.
func (s *steered) requireEverywhere(machines []*machine, kept, erased client.BackupID) {
	for _, m := range machines {
		s.await(m.config.Self().Name+" has the cell's history", func() (so bool) {
			s.view(m, func(r rsm.Reader) { so = catalog.GetBackup(r, kept) != nil && catalog.GetBackup(r, erased) == nil })
			return so
		})
	}
}

func TestR16_ACellOnOldDisksAsksItsTwinThoughANodeRanAllAlong(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, erased := s.site(0), s.save("east", "erased")
		stale, rest := east[6], slices.Delete(slices.Clone(east), 6, 7)
		rollBack := s.snapshot(rest)
		resume := stale.process.mute()
		kept := s.save("east", "kept")
		_, err := s.client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		rollBack()
		resume()
		s.boot(rest)
		s.healthy()
		require.Error(t, s.readAt("east", erased))
		require.NoError(t, s.readAt("east", kept))
		s.requireEverywhere(east, kept, erased)
	})
}

func TestR16_ANodeThatRanAllAlongDoesNotVouchForAnotherHistory(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, west, erased := s.site(0), s.site(1), s.save("east", "erased")
		rest, stale := east[:len(east)-1], east[len(east)-1]
		rollBack := s.snapshot(rest)
		_, err := s.client("").Erase(t.Context(), erased)
		require.NoError(t, err)

		resume := stale.process.mute()
		rollBack()
		s.boot(rest)
		split(east, west)
		time.Sleep(settleTime)
		require.Error(t, s.readAt("east", erased))
		resume()
		time.Sleep(15 * time.Minute)
		require.Error(t, s.readAt("east", erased))
		join(east, west)
		s.healthy()
		require.Error(t, s.readAt("east", erased))
		s.requireEverywhere(east, s.save("east", "kept"), erased)
	})
}

func TestR16_ANodeThatStartsLateTakesTheHistoryThatItsCellWentOnWith(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, erased := s.site(0), s.save("east", "erased")
		rest, late := east[:len(east)-1], east[len(east)-1:]
		rollBack := s.snapshot(rest)
		for _, source := range []string{"a", "bb", "ccc", "dddd", "eeeee", "ffffff"} {
			s.save("east", source)
		}
		s.halt(late)
		rollBack()
		s.boot(rest)
		time.Sleep(settleTime)
		kept := s.save("east", "kept")
		_, err := s.client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.boot(late)
		s.healthy()
		s.requireEverywhere(east, kept, erased)
	})
}
