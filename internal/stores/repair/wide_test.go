package repair_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// appendLarge stores about 3 MiB as a backup does, so the product chooses the geometry.
func appendLarge(c *packstest.Cluster) packstest.Stored { return c.Store(0, 96, 32<<10) }

func atBothSites(c *packstest.Cluster, s packstest.Stored) [2]pack.Geometry {
	return [2]pack.Geometry{geometries(c, 0, s)[0], geometries(c, len(c.Nodes)/2, s)[0]}
}

func totalsAt(c *packstest.Cluster, via int) (totals *packdir.Totals) {
	c.Nodes[via].Log.View(func(r rsm.Reader) { totals = packdir.Sum(r) })
	return totals
}

func westRacks(racks string) func(*packstest.Node) {
	return func(n *packstest.Node) {
		if self := n.Peer.Self(); self.Site == 1 {
			self.Rack = string(racks[self.Id-1-wideWest])
		}
	}
}

func atFirstLevel(n *packstest.Node) { n.Peer.Map().Settings.FormatLevel = uint32(vault.FirstLevel) }

func TestOnlyLargePacksInCellsThatOutlastARackAreWide(t *testing.T) {
	for name, test := range map[string]struct {
		nodes  int
		option func(*packstest.Node)
		want   pack.Geometry
	}{
		"no racks":        {12, func(*packstest.Node) {}, wide},
		"six racks":       {12, westRacks("aabbccddeeff"), wide},
		"three in a rack": {12, westRacks("aaabccddeeff"), pack.Narrow},
		"eleven nodes":    {11, func(*packstest.Node) {}, pack.Narrow},
		"one is leaving":  {12, func(n *packstest.Node) { n.Peer.Self().Leaving = n.Peer.Self().Id == 20 }, pack.Narrow},
		"format level 1":  {12, atFirstLevel, pack.Narrow},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.NewSized(t, 1, test.nodes, test.option)
				large, small := appendLarge(c), c.Store(0, 32, 32<<10)
				require.Equal(t, [2]pack.Geometry{test.want, test.want}, atBothSites(c, large))
				require.Equal(t, [2]pack.Geometry{pack.Narrow, pack.Narrow}, atBothSites(c, small))
				c.MustBeWhole(0, large, small)
			})
		})
	}
}

func TestNoWideShardIsStoredBelowItsLevel(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		for _, down := range [][]int{nil, {1, 2, 3}} {
			halt(c, down...)
			chunks := packstest.RandomChunks(10, 2000)
			_, err := c.Nodes[0].StoreHere(t.Context(), vault.NewPackID(0, 1, 1), wide, chunks, pack.Sum(0, chunks))
			require.ErrorContains(t, err, "needs format level 2")
			for _, n := range c.Nodes[4:] {
				require.Empty(t, n.Disk().List())
			}
		}
	}, atFirstLevel)
}

func TestWidePacksTakeAQuarterMoreThanTheirBytesAtEachSite(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		appendLarge(c)
		used := int64(0)
		for _, n := range c.Nodes {
			used += n.Disk().Space().Used
		}
		require.InDelta(t, 2.525, float64(used)/float64(totalsAt(c, 0).ChunkBytes), 0.025)
	})
}

func TestACellWithSixNodesUpTakesLargePacksAndWidensThemLater(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		down := []int{18, 19, 20, 21, 22, 23}
		halt(c, down...)
		first, next := appendLarge(c), appendLarge(c)
		require.Equal(t, [2]pack.Geometry{wide, pack.Narrow}, atBothSites(c, first))
		require.Equal(t, [2]pack.Geometry{pack.Narrow, pack.Narrow}, atBothSites(c, next))
		c.MustRead(wideWest, first)
		require.Empty(t, c.Nodes[wideWest].Unreadable(t.Context(), refset.Of(first.Refs...)))

		for _, i := range down {
			c.Start(i)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, [2]pack.Geometry{wide, wide}, atBothSites(c, first))
		require.EqualExportedValues(t, totalsAt(c, 0), totalsAt(c, wideWest))

		// The sites code alike again, so four pieces at each are enough.
		east, west := c.Holders(0, first), c.Holders(wideWest, first)
		c.Wipe(slices.Concat(east[4:], west[:4], west[8:])...)
		time.Sleep(time.Minute)
		c.MustRead(0, first)
		c.MustRead(wideWest, first)
	})
}

func TestThreeNodesThatHangDelayALargePackLittle(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		for _, n := range c.Nodes[1:4] {
			defer n.Hang()()
		}
		began := time.Now()
		s := appendLarge(c)
		require.Less(t, time.Since(began), 2*time.Second)
		c.MustRead(0, s)
	})
}

func TestThreeFullDisksDoNotMakeALargeCellFull(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := appendLarge(c)
		time.Sleep(time.Hour)
		require.Equal(t, [2]pack.Geometry{pack.Narrow, wide}, atBothSites(c, s))
		c.MustBeWhole(0, s)
	}, func(n *packstest.Node) {
		if id := n.Peer.Self().Id; id >= 2 && id <= 4 {
			n.Capacity = 256 << 10
		}
	})
}

func TestANarrowedPackIsRepairedCopiedAndErased(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		halt(c, 9, 10, 11)
		s := storeAs(c, wide, packstest.RandomChunks(10, 2000), 0)
		require.NoError(t, c.Nodes[wideWest].Pull(t.Context(), s.Refs[0].Pack))
		require.Equal(t, [2]pack.Geometry{pack.Narrow, wide}, atBothSites(c, s))

		c.Wipe(otherHolders(c, s)[:4]...)
		time.Sleep(time.Minute)
		haltWest(c)
		c.MustRead(0, s)

		onDisk := func(chunk pack.Chunk) (found bool) {
			c.Files(func(raw []byte) []byte { found = found || bytes.Contains(raw, chunk.Sealed[:32]); return nil }, wideEast[:9]...)
			return found
		}
		c.Reclaim(s.Refs[1:]...)
		time.Sleep(time.Hour)
		require.False(t, onDisk(s.Chunks[0]))
		require.True(t, onDisk(s.Chunks[1]))
		c.MustRead(0, s.Part(1, 10))
		c.Reclaim()
		time.Sleep(time.Hour)
		require.False(t, onDisk(s.Chunks[1]))
		totals := totalsAt(c, 0)
		require.Zero(t, totals.Packs+totals.NarrowedPacks+totals.WidePacks+totals.ChunkBytes)
	}, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
}

func TestWidePacksAreNarrowedIfTheirCellShrinksAllTheSame(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := appendLarge(c)
		synctest.Wait()
		for _, n := range c.Nodes[8:wideWest] {
			n.Peer.Self().Leaving = true
		}
		time.Sleep(2 * time.Minute)
		require.Less(t, slices.Max(c.Holders(0, s)), 8)
		haltWest(c)
		c.MustRead(0, s)
	})
}

func TestAWidePackThatBothLogsHaveForgottenIsFoundOnTheDisks(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		id, slots := vault.NewPackID(0, 1, 1), refset.Slots(nil).With(0)
		forgotten := packstest.Stored{Chunks: packstest.RandomChunks(1, 8000), Refs: []vault.Ref{{Pack: id}}}
		synctest.Wait()
		for i, raw := range wide.Split(nil, id, slots, forgotten.Chunks) {
			require.NoError(t, c.Nodes[i].Disk().Put(t.Context(), raw, 0, true))
		}
		c.Store(0, 1, 1000) // the log goes past the time at which they were written
		require.NoError(t, c.Nodes[0].Account(t.Context(), id, slots))
		time.Sleep(time.Hour)
		c.MustBeWhole(0, forgotten)
	})
}

// Copies now leave the headroom alone while there are narrowed packs. Those of 0.6.0 did not.
func TestARefillThatHasUsedItsHeadroomStillWidensItsPacks(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		const packs = 240
		for down := 0; down < wideWest; down += 3 { // by turns, so that all the disks fill
			halt(c, down, down+1, down+2)
			for range packs / 4 {
				storeAs(c, wide, packstest.RandomChunks(8, 8<<10), (down+3)%wideWest, wideWest)
			}
			for i := range 3 {
				c.Start(down + i)
			}
			time.Sleep(2 * time.Second)
		}
		for i, n := range c.Nodes[:wideWest] {
			n.Capacity = n.Disk().Space().Used * 40 / 39 // half of the headroom is used, which is all that copies may take
			n.Copying.Store(true)
			n.Halt()
			c.Start(i)
		}
		require.EqualValues(t, packs, totalsAt(c, 0).NarrowedPacks)
		time.Sleep(20 * time.Minute)
		require.Zero(t, totalsAt(c, 0).NarrowedPacks)
	}, func(n *packstest.Node) { n.Peer.Map().Settings.FormatLevel = uint32(vault.GuardLevel) })
}
