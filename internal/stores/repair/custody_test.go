package repair_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/doubt"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func smallPacksAtEast(c *packstest.Cluster) (all packstest.Stored) {
	for range smallPacks {
		all = all.With(c.Store(0, chunksEach, 1000))
	}
	return all
}

// With five, any six nodes include three of them.
func TestMergingLeavesWhatUnmountedDisksHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		all, unmounted := smallPacksAtEast(c), []int{3, 4, 5, 6, 7}
		giveBack := unmount(c, unmounted...)
		time.Sleep(time.Minute)
		for _, i := range unmounted {
			restart(c, i, c.Nodes[i].FS)
		}
		c.Reclaim(all.Refs...)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		giveBack()
		c.MustRead(0, all)
	})
}

func TestMergingGoesOnBesideTwoNewDisksAndOnceMoreAreAccepted(t *testing.T) {
	for _, emptied := range [][]int{{1, 2}, {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			c := packstest.New(t, 1)
			all := smallPacksAtEast(c)
			c.Wipe(emptied...)
			time.Sleep(time.Minute)
			for _, i := range emptied[2:] {
				require.NoError(t, c.Nodes[i].Doubt.Accept(c.Nodes[i].Doubt.ID()))
			}
			c.Reclaim(all.Refs...)
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, c.Report(0).Cell.Packs)
		})
	}
}

func TestMergingResumesByItselfAWeekAfterThreeNewDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		all, emptied := smallPacksAtEast(c), []int{1, 2, 3}
		c.Wipe(emptied...)
		var logged atomic.Int64
		for _, i := range emptied {
			go c.Nodes[i].Doubt.Run(t.Context(), func() time.Duration { return time.Duration(logged.Load()) })
		}
		time.Sleep(time.Minute)
		packsAfter := func(runTime time.Duration) uint64 {
			logged.Store(int64(runTime))
			time.Sleep(2 * time.Minute)
			c.Reclaim(all.Refs...)
			time.Sleep(time.Minute)
			return c.Report(0).Cell.Packs
		}
		require.EqualValues(t, smallPacks, packsAfter(doubt.Period-time.Minute))
		require.EqualValues(t, 1, packsAfter(doubt.Period))
		c.MustRead(0, all)
	})
}

func TestARefillWithThreeNewDisksWidensOnlyWhatTheTwinHas(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		halt(c, 6, 7, 8, 9, 10, 11)
		shared, only := storeAs(c, wide, packstest.RandomChunks(10, 2000), 0, wideWest), storeAs(c, wide, packstest.RandomChunks(10, 2000), 0)
		c.Wipe(1, 2)
		time.Sleep(time.Minute)
		c.Wipe(3)
		time.Sleep(time.Minute)
		for i, n := range c.Nodes[:wideWest] {
			if n.Copying.Store(true); i >= 6 {
				c.Start(i)
			}
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, wide, geometries(c, 0, shared)[0])
		require.NotEqual(t, wide, geometries(c, 0, only)[0])
	})
}

// Three nodes are too slow to say that they are in doubt, and still take shards.
func TestKE8_AMergeStandsOnlyOnNodesThatAreKnownToBeOnTheRightDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		all, unmounted := smallPacksAtEast(c), []int{3, 4, 5, 6, 7}
		giveBack := unmount(c, unmounted...)
		time.Sleep(time.Minute)
		for _, i := range unmounted[2:] {
			c.Nodes[i].Delay.Store(int64(600 * time.Millisecond))
		}
		c.Reclaim(all.Refs...)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		giveBack()
		c.MustRead(0, all)
	})
}

// unmount starts nodes on empty disks, and returns what gives them their own back, all at once.
func unmount(c *packstest.Cluster, nodes ...int) (giveBack func()) {
	disks := map[int]vfs.FS{}
	for _, i := range nodes {
		disks[i] = c.Nodes[i].FS
	}
	c.Wipe(nodes...)
	return func() {
		halt(c, nodes...)
		for _, i := range nodes {
			restart(c, i, disks[i])
		}
	}
}

// Each node in turn is down for long enough to lose its shards to the others, of which more and more are on wrong disks.
func TestKE8_ShardsThatMoveToWrongDisksAreKeptWhereTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		all := smallPacksAtEast(c)
		var giveBack []func()
		for _, i := range []int{4, 5, 6, 7, 1, 2, 3} {
			halt(c, i)
			time.Sleep(time.Minute)
			if i < 4 {
				c.Start(i)
			} else {
				giveBack = append(giveBack, unmount(c, i))
				c.Nodes[i].Doubt.NoteLack() // the rig has no state folder to tell it so
			}
			time.Sleep(time.Minute)
		}
		erased := all.Only(func(i int) bool { return i%chunksEach == 0 })
		all = all.Only(func(i int) bool { return i%chunksEach != 0 })
		c.Reclaim(all.Refs...)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		for _, chunk := range erased.Chunks {
			require.False(t, holdsBytes(c, chunk.Sealed, 0, 1, 2, 3, 4, 5, 6, 7), "a shard that is retained keeps no erased bytes")
		}

		c.Net.Cut.Store(true)
		halt(c, 4, 5, 6, 7)
		for _, one := range giveBack {
			one()
		}
		time.Sleep(2 * time.Minute)
		c.MustRead(0, all)
	})
}
