package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/repair"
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
		all, unmounted, disks := smallPacksAtEast(c), []int{3, 4, 5, 6, 7}, map[int]vfs.FS{}
		for _, i := range unmounted {
			disks[i] = c.Nodes[i].FS
		}
		c.Wipe(unmounted...)
		time.Sleep(time.Minute)
		for _, i := range unmounted {
			restart(c, i, c.Nodes[i].FS)
		}
		c.Reclaim(all.Refs...)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		halt(c, unmounted...)
		for _, i := range unmounted {
			restart(c, i, disks[i])
		}
		c.MustRead(0, all)
	})
}

func TestMergingGoesOnBesideTwoNewDisksAndAWeekAfterMore(t *testing.T) {
	for wait, emptied := range map[time.Duration][]int{time.Minute: {1, 2}, repair.LapseMemory + 2*repair.AuditIdle: {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			c := packstest.New(t, 1)
			all := smallPacksAtEast(c)
			c.Wipe(emptied...)
			time.Sleep(time.Minute)
			for _, i := range emptied {
				c.Nodes[i].Repair.Clock().SetOffset(wait)
			}
			c.Reclaim(all.Refs...)
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, c.Report(0).Cell.Packs)
		})
	}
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
