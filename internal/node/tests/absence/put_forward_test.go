//go:build unix

package absence_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// saveSmall makes backups that have a pack and six key holders each.
func saveSmall(s *nodetest.Steered, count int) (ids []client.BackupID) {
	for i := range count {
		saved, err := s.Client("").Backup(s.T.Context(), nodetest.Noise(uint64(i), 2<<10), client.BackupOptions{Source: fmt.Sprint("source-", i)})
		require.NoError(s.T, err)
		ids = append(ids, saved.ID)
	}
	return ids
}

func TestR14_RepairsWithDisksUnmountedAtBothSitesLoseNoKey(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ids, unmounted := saveSmall(s, 15), slices.Concat(s.Site(0)[:3], s.Site(1)[:3])
		for range 3 {
			s.Halt(s.Machines)
			disks := s.SwapData(unmounted, nil)
			s.Boot(s.Machines)
			time.Sleep(10 * time.Second)
			s.Halt(s.Machines)
			s.SwapData(unmounted, disks)
			s.Boot(s.Machines)
			s.Healthy()
		}
		for _, id := range ids {
			require.NoError(t, s.ReadAt("east", id))
		}
	})
}

func TestR16_ACellThatIsMadeAgainKeepsTheShardsThatItsTwinCannotGive(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.SaveVictim("first").ID
		s.Halt(s.Machines)
		for i := range s.Site(0) {
			require.NoError(t, s.Site(0)[i].Disk.RemoveAll("/data/cell"))
			require.NoError(t, s.Site(1)[i].Disk.RemoveAll("/data/shards"))
		}
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.describe" {
				return vault.Errorf(vault.Unavailable, "the link is taken")
			}
			return h.Send()
		})
		s.BootAndSettle(s.Machines)
		s.Steer(nil)
		s.Healthy()
		s.RestoresVictim("west", id)
	})
}
