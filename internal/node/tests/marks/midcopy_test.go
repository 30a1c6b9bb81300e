package marks_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// losing has a site's calls of one name lost, and returns what reports whether it has made one.
func losing(s *nodetest.Steered, from int, call string) (reached func() bool) {
	var made atomic.Bool
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.FromSite(vault.Site(from)) && strings.HasSuffix(h.Method, call) {
			made.Store(true)
			return vault.Errorf(vault.Unavailable, "lost")
		}
		return h.Send()
	})
	return made.Load
}

// dieInMidCopy starts east and some of west, which die once east has come to a call that follows the trails.
func dieInMidCopy(s *nodetest.Steered, west []*nodetest.Machine, call string) {
	reached := losing(s, 0, call)
	s.BootAndSettle(west)
	s.Boot(s.Site(0))
	s.Await("east has copied the trails", reached)
	s.Halt(west)
	s.Steer(nil)
	time.Sleep(nodetest.SettleTime)
}

func TestR16_ATrailWithoutItsRecordsPassesNoMark(t *testing.T) {
	for name, c := range map[string]struct {
		protection, call string
		twins            int
	}{
		"lock":                {"lock", ".summaries", 8},
		"case":                {"case", ".registry", 8},
		"hold with no leader": {"hold", ".summaries", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
				forgetting(s, func() error {
					defer time.Sleep(nodetest.SettleTime) // so that any two nodes have it
					return protections[c.protection](s, id)
				})(east)
				dieInMidCopy(s, west[:c.twins], c.call)
				requireOnOldDisks(s, "east", id)
				s.Halt(east)
				s.BootAndSettle(east)
				requireOnOldDisks(s, "east", id)

				// Two nodes are enough to finish the copy.
				s.BootAndSettle(west[:2])
				s.Halt(west[:2])
				s.Halt(east)
				s.BootAndSettle(east)
				listing, err := s.Client("east").Describe(t.Context(), id)
				require.NoError(t, err)
				require.Equal(t, c.protection == "lock", !listing.LockedUntil.IsZero())
				require.Equal(t, c.protection == "hold", len(listing.Holds) > 0)
			})
		})
	}
}

func TestR16_ASiteThatLacksNothingServesThoughItsTwinDiesInMidCopy(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.Save("east", "records")
		require.NoError(t, protections["lock"](s, id))
		s.Halt(s.Machines)
		dieInMidCopy(s, s.Site(1), ".summary-digests")
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestR16_ASiteThatHasCopiedAllRecordsServesThoughItsTwinDiesBeforeThePacks(t *testing.T) {
	for _, twin := range []string{"current", "restarted"} {
		t.Run(twin, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
				putBack := forgetting(s, func() error { return protections["lock"](s, id) })
				if s.Boot(west); twin == "current" {
					s.Boot(east)
					s.Healthy()
					s.Halt(east)
				}
				putBack(east)
				reached := losing(s, 0, "rebuild.pack-digests")
				s.Boot(east)
				s.Await("east has copied the records", reached)
				s.Halt(s.Machines)
				requireProtectedAlone(s, 0, "lock", id)
			})
		})
	}
}

func TestR16_ATrailWithoutItsRecordsOpensNoTwinThatReturnsWithLess(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				west, id := s.Site(1), s.Save("east", "records")
				putBack := forgetting(s, func() error { return protections["lock"](s, id) })
				putBack(s.Site(0))
				dieInMidCopy(s, west, ".summaries")
				if putBack(west); disks == "empty" {
					empty(s, west)
				}
				s.BootAndSettle(west)
				requireWaitsForTheWord(s, id, "east")
			})
		})
	}
}

// empty leaves machines that are down with neither data nor marks.
func empty(s *nodetest.Steered, machines []*nodetest.Machine) {
	s.LoseStateFolders(machines)
	for _, m := range machines {
		require.NoError(s.T, m.Disk.RemoveAll(m.Config.DataDir))
	}
}

// requireWaitsForTheWord is for two sites that run, and have both lost a backup's lock. The word is given at one.
func requireWaitsForTheWord(s *nodetest.Steered, id client.BackupID, site string) {
	requireOnOldDisks(s, "east", id)
	_, err := s.Client("").Erase(s.T.Context(), id)
	require.ErrorIs(s.T, err, client.Unavailable)
	forgotten, err := s.Client("").AcceptOld(s.T.Context(), site, "the later disks are destroyed")
	require.NoError(s.T, err)
	require.Positive(s.T, forgotten)
	s.Healthy()
	time.Sleep(nodetest.SettleTime)
	s.Halt(s.Machines)
	for at, name := range nodetest.SiteNames {
		s.BootAndSettle(s.Site(at))
		require.NoError(s.T, s.ReadAt(name, id), "a restart needs no second word")
		s.Halt(s.Site(at))
	}
}
