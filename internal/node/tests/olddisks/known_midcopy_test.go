package olddisks_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// listsUnlocked reports whether east answers, and shows no lock on the backup.
func listsUnlocked(s *nodetest.Steered, id client.BackupID) bool {
	listing, err := s.Client("east").Describe(s.T.Context(), id)
	return err == nil && listing.LockedUntil.IsZero()
}

func TestKnownBug_D69_AnAbandonedTwinOpensASiteThatHasOnlyTheTrail(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		before := s.CopyDisks(s.Machines)
		for range 4 { // restores make the trails longer, and mark no protection
			for _, site := range nodetest.SiteNames {
				require.NoError(t, s.ReadAt(site, id))
			}
		}
		time.Sleep(nodetest.SettleTime)
		abandonedWest := s.CopyDisks(west)
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()

		forgetting(s, func() error { return protections["lock"](s, id) })(east)
		dieInMidCopy(s, west, ".summaries")
		requireOnOldDisks(s, "east", id)

		west[0].Disk = abandonedWest[0]
		s.BootAndSettle(west[:1])
		time.Sleep(3 * nodetest.SettleTime)
		knowntest.Expect(t, !listsUnlocked(s, id), "a site that its marks have closed is not opened without its lock by an abandoned twin")
	})
}

func TestKnownBug_D70_AHalfRebuiltTwinOpensASiteOnOldDisks(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		putBack := forgetting(s, func() error { return protections["lock"](s, id) })
		s.Boot(s.Machines)
		s.Healthy()
		s.Halt(west)
		empty(s, west)

		var reached atomic.Bool
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.FromSite(1) && strings.HasSuffix(h.Method, ".summaries") {
				reached.Store(true)
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.Send()
		})
		s.Boot(west)
		s.Await("west has copied the trails", reached.Load)
		s.Halt(s.Machines)
		s.Steer(nil)

		putBack(east)
		s.BootAndSettle(s.Machines)
		time.Sleep(3 * nodetest.SettleTime)
		knowntest.Expect(t, !listsUnlocked(s, id), "a site on old data disks is not opened without its lock by a half-rebuilt twin")
	})
}
