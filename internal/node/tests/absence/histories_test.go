//go:build unix

package absence_test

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

// packCell is east's second cell, with a source whose records are in the first. So none of its marks counts a commit.
type packCell struct {
	*nodetest.Steered
	machines []*nodetest.Machine
	source   string
	seed     uint64
}

// withPackCell gives it a history of four packs that are gone.
func withPackCell(t *testing.T, test func(*packCell)) {
	t.Parallel()
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		c := &packCell{Steered: s, machines: s.Site(0)[config.MinCellNodes:], source: "a", seed: 100}
		for s.Save("", c.source).Cell() != 0 {
			c.source += "a"
		}
		for _, id := range c.addPacks(4) {
			_, err := s.Client("").Erase(t.Context(), id)
			require.NoError(t, err)
		}
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
		test(c)
	})
}

func (c *packCell) packs() (count uint64) {
	time.Sleep(time.Second)
	c.View(c.machines[0], func(r rsm.Reader) { count = packdir.Sum(r).Packs })
	return count
}

func (c *packCell) addPacks(count uint64) (ids []client.BackupID) {
	for wanted := c.packs() + count; c.packs() < wanted; c.seed++ {
		saved, err := c.Client("").Backup(c.T.Context(), nodetest.Noise(c.seed, 2<<20), client.BackupOptions{Source: c.source})
		require.NoError(c.T, err)
		ids = append(ids, saved.ID)
	}
	return ids
}

// rebuild has it start once with its disks unmounted, and returns those.
func (c *packCell) rebuild() []*disktest.Disk {
	c.Halt(c.machines)
	unmounted := c.SwapData(c.machines, nil)
	c.Boot(c.machines)
	c.Healthy()
	return unmounted
}

// requireNoLastCopy gives it other data folders while west is down, and demands that west cannot be replaced.
func (c *packCell) requireNoLastCopy(data []*disktest.Disk) {
	c.standAloneOn(data)
	require.ErrorContains(c.T, c.replaceWest(), "could drop the last copies")
}

func (c *packCell) standAloneOn(data []*disktest.Disk) {
	c.Halt(c.Site(1))
	c.Halt(c.machines)
	c.SwapData(c.machines, data)
	c.BootAndSettle(c.machines)
}

func (c *packCell) replaceWest() error {
	change := c.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes)
	_, err := c.Client("east").Reshape(c.T.Context(), c.WithNodes(change, 1, 1, config.MinCellNodes))
	return err
}

func TestR16_DisksFromBeforeACellWasRebuiltDoNotPassForTheLastCopy(t *testing.T) {
	withPackCell(t, func(c *packCell) {
		unmounted := c.rebuild()
		c.addPacks(1)
		c.requireNoLastCopy(unmounted)
	})
}

// The cell's whole machines go back, and it copies a pack. Then only its data folders go back.
func TestR16_APackThatWasCopiedRaisesMarksThatHaveNotCountedIt(t *testing.T) {
	for name, rebuilt := range map[string]bool{"first log": false, "rebuilt log": true} {
		t.Run(name, func(t *testing.T) {
			withPackCell(t, func(c *packCell) {
				if rebuilt {
					c.rebuild()
				}
				images, data := c.CopyDisks(c.machines), c.CopyDisks(c.machines)
				c.addPacks(1)
				c.PutBack(c.machines, images)
				c.Boot(c.machines)
				c.Healthy()
				time.Sleep(nodetest.SettleTime)
				c.requireNoLastCopy(data)
			})
		})
	}
}

func TestR16_ASitesOwnDisksAreWholeAfterOneStartWithoutThem(t *testing.T) {
	for name, loseWest := range map[string]func(*nodetest.Steered){
		"replaced": func(s *nodetest.Steered) {
			s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
		},
		"emptied": func(s *nodetest.Steered) {
			s.SwapData(s.Site(1), nil)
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
				own := s.SwapData(east, nil)
				s.Boot(east)
				s.Healthy()
				time.Sleep(nodetest.SettleTime)
				s.Halt(s.Machines)
				s.SwapData(east, own)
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
	g.mislaid = s.SwapData(s.Machines, old)
	s.BootAndSettle(s.Machines)
	_, err := s.Client("").AcceptOld(ctx, "east", "both were restored from tape")
	require.NoError(s.T, err)
	s.Healthy()
	time.Sleep(nodetest.SettleTime)
	g.stale = s.CopyDisks(s.Machines)
	_, err = s.Client("").Erase(ctx, g.erased)
	require.NoError(s.T, err)
	s.Halt(s.Machines)
	g.present = s.SwapData(s.Machines, g.mislaid)
	return g
}

func TestR16_DisksOfAHistoryThatWasGivenUpRestoreNothingErasedSince(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, g := s.Site(0), s.Site(1), giveUpAHistory(s)
		for at, name := range nodetest.SiteNames {
			s.BootAndSettle(s.Site(at))
			require.ErrorIs(t, s.ReadAt(name, g.erased), client.Unavailable)
			s.RequireProblem(name, "from before an operator's accept-old")
			s.Halt(s.Site(at))
		}

		s.SwapData(west, g.present[len(east):])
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
				s.SwapData(west, g.stale[len(east):])
				s.BootAndSettle(slices.Concat(east[:running[0]], west[:running[1]]))
				require.ErrorIs(t, s.ReadAt("", g.erased), client.Unavailable)
			})
		})
	}
}

// outcounted rebuilds the cell on emptied machines, and returns its earlier disks, which count more packs than the new marks.
func (c *packCell) outcounted() []*disktest.Disk {
	c.Halt(c.machines)
	c.LoseStateFolders(c.machines)
	unmounted := c.SwapData(c.machines, nil)
	c.Boot(c.machines)
	c.Healthy()
	c.addPacks(1)
	return unmounted
}

func TestR16_DisksThatOutcountNewMarksDoNotPassForTheLastCopy(t *testing.T) {
	withPackCell(t, func(c *packCell) { c.requireNoLastCopy(c.outcounted()) })
}
