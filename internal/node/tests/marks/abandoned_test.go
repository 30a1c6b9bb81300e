package marks_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// abandoned is a cluster without power, whose sites both went back to images of whole machines, and then protected a backup.
type abandoned struct {
	*nodetest.Steered
	id client.BackupID
	// later has the data disks of the history that was abandoned, which is ahead in every count.
	later *nodetest.ErasedSince
}

func withAbandoned(t *testing.T, protection string, test func(*testing.T, *abandoned)) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		a := &abandoned{s, s.Save("east", "records"), &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}}
		before := s.CopyDisks(s.Machines)
		for range 4 {
			for _, site := range nodetest.SiteNames {
				require.NoError(t, protections["lock"](s, s.Save(site, "other")))
			}
		}
		for i, disk := range s.CopyDisks(s.Machines) {
			a.later.Images[s.Machines[i]] = disk
		}
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		require.NoError(t, protections[protection](s, a.id))
		s.CutPower(s.Machines, 0, rand.New(rand.NewPCG(1, 1)))
		test(t, a)
	})
}

func (a *abandoned) listsAlone(at int) *client.Listing {
	a.Halt(slices.DeleteFunc(slices.Clone(a.Machines), func(m *nodetest.Machine) bool { return m.Process == nil }))
	a.BootAndSettle(a.Site(at))
	listing, err := a.Client(nodetest.SiteNames[at]).Describe(a.T.Context(), a.id)
	require.NoError(a.T, err)
	return listing
}

func TestR16_DataDisksOfAnAbandonedHistoryWaitForTheTwin(t *testing.T) {
	for protection, at := range map[string]int{"lock": 0, "hold": 1, "case": 0} {
		t.Run(protection, func(t *testing.T) {
			withAbandoned(t, protection, func(t *testing.T, a *abandoned) {
				a.later.PutBack(a.Site(at))
				a.BootAndSettle(a.Site(at))
				requireOnOldDisks(a.Steered, nodetest.SiteNames[at], a.id)

				// The merge moves entries, and three nodes still name them where they were.
				away := a.Site(at)[5:]
				a.Halt(away)
				a.BootAndSettle(a.Site(1 - at))
				time.Sleep(3 * nodetest.SettleTime)
				for at := range nodetest.SiteNames {
					listing := a.listsAlone(at)
					require.Equal(t, protection == "lock", !listing.LockedUntil.IsZero())
					require.Equal(t, protection == "hold", len(listing.Holds) > 0)
				}
			})
		})
	}
}

func TestR16_TwoSitesOnDataDisksOfAnAbandonedHistoryWaitForAnOperator(t *testing.T) {
	withAbandoned(t, "lock", func(t *testing.T, a *abandoned) {
		ctx := t.Context()
		a.later.PutBack(a.Machines)
		a.BootAndSettle(a.Machines)
		requireOnOldDisks(a.Steered, "east", a.id)
		_, err := a.Client("").Erase(ctx, a.id)
		require.ErrorIs(t, err, client.Unavailable)

		// Three nodes of each site miss the word, and go on naming the lock that it gives up.
		a.Halt(slices.Concat(a.Site(0)[5:], a.Site(1)[5:]))
		time.Sleep(nodetest.SettleTime)
		forgotten, err := a.Client("").AcceptOld(ctx, "west", "both were restored from tape")
		require.NoError(t, err)
		require.Positive(t, forgotten)
		time.Sleep(3 * nodetest.SettleTime)
		for at := range nodetest.SiteNames {
			require.Zero(t, a.listsAlone(at).LockedUntil)
		}
	})
}

func TestR16_TheOperatorsWordOpensALoneSiteOnDataDisksOfAnAbandonedHistory(t *testing.T) {
	withAbandoned(t, "lock", func(t *testing.T, a *abandoned) {
		a.later.PutBack(a.Site(0))
		a.BootAndSettle(a.Site(0))
		forgotten, err := a.Client("east").AcceptOld(t.Context(), "east", "west is destroyed")
		require.NoError(t, err)
		require.Positive(t, forgotten)
		require.Zero(t, a.listsAlone(0).LockedUntil, "a restart needs no second word")
		require.NoError(t, a.ReadAt("east", a.id))
	})
}

func TestR16_ASiteOnItsOwnDisksServesAloneThoughTwoNodesNameAnotherHistory(t *testing.T) {
	withAbandoned(t, "lock", func(t *testing.T, a *abandoned) {
		stragglers := a.Site(0)[6:]
		a.BootAndSettle(a.Machines)
		a.Halt(stragglers)
		for _, m := range stragglers {
			m.Disk = a.later.Images[m]
		}
		for range 9 { // until their numbers are passed
			for _, site := range nodetest.SiteNames {
				require.NoError(t, protections["lock"](a.Steered, a.Save(site, "other")))
			}
		}
		require.NotZero(t, a.listsAlone(0).LockedUntil)
	})
}

func TestR16_ASiteThatWasMadeAgainFromItsTwinHasAllThatIsNamed(t *testing.T) {
	for name, remake := range map[string]func(*abandoned){
		"replaced": func(a *abandoned) {
			a.BootAndSettle(a.Machines)
			a.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		},
		"emptied": func(a *abandoned) {
			for _, m := range a.Site(0) {
				require.NoError(a.T, m.Disk.RemoveAll(m.Config.DataDir))
			}
			a.BootAndSettle(a.Machines)
			a.Healthy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withAbandoned(t, "lock", func(t *testing.T, a *abandoned) {
				remake(a)
				for at := range nodetest.SiteNames {
					require.NotZero(t, a.listsAlone(at).LockedUntil)
				}
			})
		})
	}
}
