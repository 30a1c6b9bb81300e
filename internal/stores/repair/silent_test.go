package repair_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func halt(c *packstest.Cluster, nodes ...int) {
	for _, i := range nodes {
		c.Nodes[i].Halt()
	}
}

// holdsBytes reports whether the nodes' disks have any data piece of a chunk.
func holdsBytes(c *packstest.Cluster, sealed []byte, nodes ...int) (found bool) {
	c.Files(func(raw []byte) []byte {
		for at := 0; at+16 <= len(sealed); at += 16 {
			found = found || bytes.Contains(raw, sealed[at:at+16])
		}
		return raw
	}, nodes...)
	return found
}

func TestDeadChunksOnSilentNodesHoldUpNoRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		holders := c.Holders(0, live)
		live = live.Part(1, len(live.Refs))
		c.SweepTwiceAt(packstest.West, packdir.Marks{Live: refset.Of(live.Refs...)})
		halt(c, holders[3:]...)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		c.MustRead(holders[0], live)
		require.Zero(t, c.Report(holders[0]).Cell.LostPacks)
	})
}

func TestChunksThatBackupsReachAreNotGivenUpOnSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := halfAtWest(c)
		holders := c.Holders(0, s)
		halt(c, holders[3:]...)
		time.Sleep(time.Minute)
		require.Empty(t, unclaimable(c, holders[0], s))
	})
}

func TestADeadPackOnSilentNodesLeavesTheOtherDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		var all []packstest.Stored
		for range 20 {
			all = append(all, c.Store(0, 10, 1000))
		}
		running := []int{0, 1, 2, 3, 4}
		halt(c, 5, 6, 7)
		c.Reclaim()
		time.Sleep(time.Minute)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		for _, s := range all {
			require.False(t, holdsBytes(c, s.Chunks[0].Sealed, running...))
		}
	})
}

func TestTheSitesPoolTheirPiecesWithANodeDownAtEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		synctest.Wait()
		east, west := c.Holders(0, s), c.Holders(packstest.West, s)
		c.Net.Cut.Store(true)
		halt(c, east[5], west[0])
		c.Wipe(east[0], east[1], east[2], west[3], west[4], west[5])
		c.Net.Cut.Store(false)
		time.Sleep(time.Minute)
		require.Empty(t, unclaimable(c, east[0], s))
		c.Net.Cut.Store(true)
		c.MustRead(east[0], s)
		c.MustRead(west[1], s)
	})
}

// Each site could read the pack if its silent node came back, so neither says that it cannot.
func TestTheSitesPoolTheirPiecesWhileEachAwaitsItsFourth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		synctest.Wait()
		east, west := c.Holders(0, s), c.Holders(packstest.West, s)
		c.Net.Cut.Store(true)
		halt(c, east[5], west[0])
		c.Wipe(east[0], east[1], west[4], west[5])
		c.Net.Cut.Store(false)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		c.MustRead(east[0], s)
		c.MustRead(west[1], s)
	})
}

func TestAPoolThatIsShortGivesNothingUpWhileANodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		synctest.Wait()
		east, west := c.Holders(0, s), c.Holders(packstest.West, s)
		c.Net.Cut.Store(true)
		halt(c, west[3])
		c.Wipe(east[3], east[4], east[5], west[4], west[5])
		c.Net.Cut.Store(false)
		time.Sleep(time.Minute)
		require.Empty(t, unclaimable(c, east[0], s))
		c.Start(west[3])
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		c.MustRead(east[0], s)
	})
}
