package marks_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/stores/escrow"
	"github.com/lockvault/lockvault/internal/stores/highwater"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func imagesOf(machines []*nodetest.Machine) (images []*disktest.Disk) {
	for _, m := range machines {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return images
}

func giveDisks(machines []*nodetest.Machine, images []*disktest.Disk) {
	for i, m := range machines {
		m.Disk = images[i]
	}
}

// requireProtectedAlone is for a cluster without power.
func requireProtectedAlone(s *nodetest.Steered, at int, protection string, id client.BackupID) {
	s.BootAndSettle(s.Site(at))
	listing, err := s.Client(nodetest.SiteNames[at]).Describe(s.T.Context(), id)
	require.NoError(s.T, err)
	require.Equal(s.T, protection == "lock", !listing.LockedUntil.IsZero())
	require.Equal(s.T, protection == "hold", len(listing.Holds) > 0)
	s.Halt(s.Site(at))
}

func TestR16_AnAbandonedTwinOpensNoSiteThatHasOnlyTheTrail(t *testing.T) {
	for _, nodes := range []int{1, 8} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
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

				latestWest := imagesOf(west)
				giveDisks(west, abandonedWest)
				s.BootAndSettle(west[:nodes])
				time.Sleep(3 * nodetest.SettleTime)
				requireOnOldDisks(s, "east", id)

				s.Halt(west[:nodes])
				giveDisks(west, latestWest)
				s.Boot(west)
				s.Healthy()
				s.Halt(s.Machines)
				requireProtectedAlone(s, 0, "lock", id)
			})
		})
	}
}

// The twin has no marks that ask for the protection, and copies from a site that is current until both lose power.
func TestR16_AHalfCopiedTwinOpensNoSiteOnOldDisks(t *testing.T) {
	for _, c := range []struct {
		protection, twinsDisks, lost string
		at, cells, twins             int
	}{
		{"lock", "empty", ".summaries", 0, 1, 8},
		{"lock", "old", ".summaries", 1, 1, 8},
		{"lock", "old", ".copy", 0, 2, 16},
		{"hold", "old", ".copy", 0, 1, 2},
		{"hold", "empty", ".copy", 1, 1, 2},
		{"case", "old", ".registry", 0, 1, 8},
		{"case", "empty", ".registry", 1, 1, 8},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, c.cells, func(t *testing.T, s *nodetest.Steered) {
				name, site, twin := nodetest.SiteNames[c.at], s.Site(c.at), s.Site(1-c.at)
				id, oldTwin := s.Save("east", "records"), s.CopyDisks(twin)
				putBack := forgetting(s, func() error { return protections[c.protection](s, id) })
				s.Boot(s.Machines)
				s.Healthy()
				if s.PutBack(twin, oldTwin); c.twinsDisks == "empty" {
					empty(s, twin)
				}
				reached := losing(s, 1-c.at, c.lost)
				s.Boot(twin)
				s.Await("the twin has copied the trails", reached)
				time.Sleep(nodetest.SettleTime) // so that any two nodes have them
				s.Halt(s.Machines)
				s.Steer(nil)

				latest := imagesOf(site)
				putBack(site)
				s.Boot(twin[:c.twins])
				s.BootAndSettle(site)
				time.Sleep(3 * nodetest.SettleTime)
				requireOnOldDisks(s, name, id)

				// The latest disks open both, with no operator.
				s.PutBack(site, latest)
				s.Boot(site)
				s.Boot(twin[c.twins:])
				s.Healthy()
				s.Halt(s.Machines)
				requireProtectedAlone(s, 1-c.at, c.protection, id)
			})
		})
	}
}

// West answers for the trails from its latest disks, and for the records from older ones.
func TestR16_ATwinThatChangesItsDisksInMidCopyOpensNoSite(t *testing.T) {
	for name, nodes := range map[string]int{"restarted": 8, "current": 8, "no leader": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, id := s.Site(0), s.Site(1)[:nodes], s.Save("east", "records")
				oldWest := s.CopyDisks(s.Site(1))
				putBack := forgetting(s, func() error {
					defer time.Sleep(nodetest.SettleTime) // so that any node has it
					return protections["lock"](s, id)
				})
				if name == "current" {
					s.Boot(s.Machines)
					s.Healthy()
					s.Halt(east)
				} else {
					s.BootAndSettle(west)
				}
				putBack(east)

				var reached atomic.Bool
				changed := make(chan struct{})
				s.Steer(func(h *nodetest.HeldCall) error {
					if h.FromSite(0) && strings.HasSuffix(h.Method, ".summaries") {
						reached.Store(true)
						return h.Until(changed)
					}
					if h.FromSite(1) && h.Method == "rebuild.marks" { // west's own comparison comes later
						return h.Until(changed)
					}
					return h.Send()
				})
				s.Boot(east)
				s.Await("east has copied the trails", reached.Load)
				s.PutBack(west, oldWest)
				s.BootAndSettle(west)
				close(changed)
				time.Sleep(3 * nodetest.SettleTime)
				requireOnOldDisks(s, "east", id)
			})
		})
	}
}

// East has the latest disks. West's copy of its trail is of an abandoned history, and pushes the lock's entry to the end.
func TestR16_AnEntryThatACopyMovesStillCounts(t *testing.T) {
	withAbandoned(t, "lock", func(t *testing.T, a *abandoned) {
		a.later.PutBack(a.Site(1))
		dieInMidCopy(a.Steered, a.Site(1), "rebuild.summaries")
		require.NotZero(t, a.listsAlone(0).LockedUntil)

		a.Boot(a.Site(1))
		time.Sleep(3 * nodetest.SettleTime)
		require.NotZero(t, a.listsAlone(1).LockedUntil)
	})
}

// markOf reads a halted machine's high-water mark from a copy of its disk.
func markOf(t *testing.T, m *nodetest.Machine) highwater.Level {
	disk := m.Disk.CrashClone(vfs.CrashCloneCfg{})
	folders, err := disk.List(nodetest.StateDir)
	require.NoError(t, err)
	folders = slices.DeleteFunc(folders, func(name string) bool { return !strings.HasPrefix(name, "state-") })
	require.Len(t, folders, 1)
	mark, err := highwater.Open(disk, disk.PathJoin(nodetest.StateDir, folders[0]))
	require.NoError(t, err)
	defer func() { require.NoError(t, mark.Close()) }()
	return mark.Value()
}

// West's old disks are from the moment when it had a case's entry, and had yet to make the change from its deposit.
func TestR16_AnEntryThatCameAheadOfItsCaseHidesNoCase(t *testing.T) {
	for at, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
				old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
				keep := func(machines []*nodetest.Machine, images []*disktest.Disk) {
					for i, m := range machines {
						old.Images[m] = images[i]
					}
				}
				keep(east, s.CopyDisks(east))
				s.Steer(func(h *nodetest.HeldCall) error {
					if command, ok := h.Request.(*cases.Command); ok && command.Request == nil || h.Method == "rebuild.registry" {
						return vault.Errorf(vault.Unavailable, "lost")
					}
					return h.Send()
				})
				// West's leader looks at its deposits by a timer that may be running already, so it could make the change at any time.
				s.BeforeProposals(func(p *nodetest.Proposal) {
					if p.Machine == rsm.Cases && p.From.Config.Self().SiteID() == 1 {
						p.Lost = vault.Errorf(vault.Unavailable, "lost")
					}
				})
				var opening sync.WaitGroup
				opening.Go(func() { _ = protections["case"](s, id) })
				for _, m := range west {
					s.Await("west has the entry", func() (has bool) {
						s.View(m, func(r rsm.Reader) { has = catalog.LastProtection(r, 0, 0, 100) > 0 })
						return has
					})
				}
				time.Sleep(time.Second) // its nodes log how far they have committed
				var entry uint64
				for _, m := range west {
					s.View(m, func(r rsm.Reader) {
						entry = catalog.LastProtection(r, 0, 0, 100)
						assert.True(t, escrow.Unfinished(r, rsm.Cases), "west has the entry, and only a deposit of its case")
					})
				}
				s.Halt(west)
				keep(west, imagesOf(west))
				s.Steer(nil)
				s.BeforeProposals(func(*nodetest.Proposal) {})
				s.Boot(west)
				opening.Wait()
				s.Healthy()
				time.Sleep(nodetest.SettleTime)
				s.Halt(s.Machines)
				for _, m := range east {
					require.GreaterOrEqual(t, markOf(t, m).Protected[0], entry, "east's marks cover the case")
				}

				old.PutBack(s.Machines)
				if at == 0 {
					s.BootAndSettle(west[:2])
					s.BootAndSettle(east)
					requireOnOldDisks(s, "east", id)
					s.Boot(west[2:])
					s.Healthy()
				} else {
					s.Boot(west)
				}
				var open []*client.Case
				s.Await("the site answers", func() bool {
					ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond) // for its very first answer
					defer cancel()
					for found, err := range s.Client(name).Cases(ctx) {
						if err != nil {
							return false
						}
						open = append(open, found)
					}
					return true
				})
				require.Len(t, open, 1)
			})
		})
	}
}
