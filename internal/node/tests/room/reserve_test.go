//go:build unix

package room_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (c *crowded) eastsStatus() (site client.SiteStatus, warnings string) {
	status, err := c.Client("east").Status(c.T.Context())
	require.NoError(c.T, err)
	return status.Sites[0], strings.Join(status.Warnings, "\n")
}

const smallBytes = 48 << 10

// fillUntil makes backups that are small, so that they and their repair spread as evenly as a real disk's do.
// It returns them by seed.
func (c *crowded) fillUntil(enough func(east client.SiteStatus, warnings string) bool) map[uint64]client.BackupID {
	via, saved := c.Client("west"), map[uint64]client.BackupID{}
	for !enough(c.eastsStatus()) {
		for range 4 {
			c.seed++
			made, err := via.Backup(c.T.Context(), nodetest.Noise(c.seed, smallBytes), client.BackupOptions{Source: fmt.Sprint("db-", c.seed)})
			require.NoError(c.T, err)
			saved[c.seed] = made.ID
		}
	}
	return saved
}

func percentFull(site client.SiteStatus) uint64 {
	shards := site.ChunkBytes * vault.PackShards / vault.PackDataShards // DiskBytes has the logs too
	return 100 * shards / (shards + site.FreeBytes)
}

func (c *crowded) fillTo(percent uint64) map[uint64]client.BackupID {
	return c.fillUntil(func(east client.SiteStatus, _ string) bool { return percentFull(east) >= percent })
}

// withFilled runs a test on disks that small packs fill evenly, and on disks that so many large ones fill unevenly.
// Each large one takes 1.85% of the space for shards.
func withFilled(t *testing.T, percent uint64, large int, test func(c *crowded, small map[uint64]client.BackupID)) {
	t.Parallel()
	t.Run("small packs", func(t *testing.T) {
		withCrowded(t, func(c *crowded) { test(c, c.fillTo(percent)) })
	})
	t.Run("large packs", func(t *testing.T) {
		withCrowded(t, func(c *crowded) {
			require.Equal(c.T, large, c.fill(large))
			test(c, nil)
		})
	})
}

func TestRepairLeavesRoomForBackups(t *testing.T) {
	withFilled(t, 78, 42, func(c *crowded, small map[uint64]client.BackupID) {
		host := c.east[4:6]
		c.Halt(host)
		time.Sleep(5 * time.Second)
		before, _ := c.eastsStatus()
		time.Sleep(11 * time.Minute) // the reserve does not lapse while the twin answers
		after, warnings := c.eastsStatus()
		require.Greater(c.T, after.DiskBytes, before.DiskBytes, "repair uses the room that is spare")
		require.Contains(c.T, warnings, "keeps its last room for backups")
		require.Equal(c.T, 3, c.fill(3))

		c.BootAndSettle(host)
		time.Sleep(time.Minute)
		after, _ = c.eastsStatus()
		require.Zero(c.T, after.DegradedPacks)
		// Disks this small count as full from about two thirds, so the cluster cannot be healthy. Nothing else may be wrong.
		status, err := c.Client("east").Status(c.T.Context())
		require.NoError(c.T, err)
		require.Subset(c.T, []string{"east has 1 full cell, where backups are refused: 0"}, status.Problems)
		c.Save("west", "db")
		c.isWholeAtEast()
		east := c.Client("east")
		for seed, id := range small {
			nodetest.Restores(c.T, east, id, nodetest.NoiseBytes(seed, smallBytes))
		}
	})
}

// There is room for most, and not all, of the lost shards. That is enough to give each pack one spare shard again.
func TestRepairSpendsScarceRoomOnPacksWithNoParityLeft(t *testing.T) {
	withFilled(t, 71, 38, func(c *crowded, _ map[uint64]client.BackupID) {
		c.Halt(c.east[4:6])
		time.Sleep(2 * time.Minute)
		east, _ := c.eastsStatus()
		require.NotZero(c.T, east.DegradedPacks)
		require.Equal(c.T, 1, east.FailuresTolerated)
	})
}

// One node has no spare room. The other five have about twice what it takes to give each pack one spare shard again.
func TestScarceRoomIsKeptForPacksThatAFullNodeCannotRepair(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		c.fillTo(71)
		c.Halt([]*nodetest.Machine{c.east[0], c.east[4], c.east[5]})
		c.east[0].Config.Capacity = smallDisk * 3 / 4
		c.Boot(c.east[:1])
		time.Sleep(5 * time.Minute)
		east, _ := c.eastsStatus()
		require.Equal(c.T, len(c.east)-2, east.NodesUp)
		require.Equal(c.T, 1, east.FailuresTolerated)
	})
}

func TestTheOnlyCopyWithNoParityLeftComesBeforeTheRoomForBackups(t *testing.T) {
	withFilled(t, 84, 46, func(c *crowded, _ map[uint64]client.BackupID) {
		c.Halt(c.west)
		c.Halt(c.east[4:6])
		time.Sleep(5 * time.Minute)
		east, _ := c.eastsStatus()
		require.Zero(c.T, east.FailuresTolerated, "a short outage of the twin does not cost the reserve")
		time.Sleep(7 * time.Minute)
		east, _ = c.eastsStatus()
		require.Equal(c.T, 1, east.FailuresTolerated)
	})
}

// shrinkTwo restarts the first two nodes with disks of that size.
func (c *crowded) shrinkTwo(capacity uint64) {
	c.Halt(c.east[:2])
	c.east[0].Config.Capacity, c.east[1].Config.Capacity = capacity, capacity
	c.Boot(c.east[:2])
	time.Sleep(nodetest.SettleTime)
}

// toleratedAfter returns the further failures that east can outlast after a while, with two nodes down.
func (c *crowded) toleratedAfter(wait time.Duration) int {
	time.Sleep(wait)
	east, _ := c.eastsStatus()
	require.Equal(c.T, len(c.east)-2, east.NodesUp)
	return east.FailuresTolerated
}

// Some packs can be repaired only by two nodes, and both are full. The other four have room.
func TestFullNodesMakeRoomForPacksThatOnlyTheyCanRepair(t *testing.T) {
	t.Parallel()
	t.Run("beside the reserve", func(t *testing.T) {
		withCrowded(t, func(c *crowded) {
			c.fillTo(50)
			c.Halt(c.east[4:6])
			c.shrinkTwo(smallDisk / 2)
			require.Equal(c.T, 1, c.toleratedAfter(7*time.Minute-nodetest.SettleTime))
		})
	})
	t.Run("in the reserve, once the twin is gone", func(t *testing.T) {
		withCrowded(t, func(c *crowded) {
			saved := c.fillTo(71)
			c.shrinkTwo(smallDisk * 5 / 8)
			c.Halt(c.west)
			c.Halt(c.east[4:6])
			require.Equal(c.T, 1, c.toleratedAfter(17*time.Minute-nodetest.SettleTime))
			east := c.Client("east")
			for seed, id := range saved {
				nodetest.Restores(c.T, east, id, nodetest.NoiseBytes(seed, smallBytes))
			}
		})
	})
}

// A cell that has lost its quorum frees no other shard until it has compared itself with its twin (R16).
func TestACellThatRestartedWithoutItsTwinMakesRoomForPacksWithNoParity(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		saved := c.fillTo(71)
		c.Halt(c.west)
		c.Halt(c.east[4:6])
		c.shrinkTwo(smallDisk * 5 / 8)
		require.Equal(c.T, 1, c.toleratedAfter(17*time.Minute-nodetest.SettleTime))
		east := c.Client("east")
		for seed, id := range saved {
			nodetest.Restores(c.T, east, id, nodetest.NoiseBytes(seed, smallBytes))
		}
	})
}

// Here each node has a host of its own.
func TestStatusWarnsWhileThereIsStillRoomToRepairAHost(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		c.fillUntil(func(_ client.SiteStatus, warnings string) bool {
			return strings.Contains(warnings, "too full to repair")
		})
		east, warnings := c.eastsStatus()
		require.Greater(c.T, 100*east.DiskBytes/(east.DiskBytes+east.FreeBytes), uint64(70), "the manual says 74%")
		require.Contains(c.T, warnings, "east will soon be too full to repair the loss of a host, in cell 0")

		c.Halt(c.east[4:5])
		time.Sleep(2 * time.Minute)
		east, _ = c.eastsStatus()
		require.Zero(c.T, east.DegradedPacks)

		c.BootAndSettle(c.east[4:5])
		c.fillTo(81)
		time.Sleep(nodetest.SettleTime)
		_, warnings = c.eastsStatus()
		require.Contains(c.T, warnings, "east is too full to repair the loss of a host")
	})
}

func TestStatusWarnsWhileThereIsStillRoomToRepairAHostOfLargePacks(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		warnings := ""
		for !strings.Contains(warnings, "too full to repair") {
			require.Equal(c.T, 1, c.fill(1))
			_, warnings = c.eastsStatus()
		}
		require.Greater(c.T, len(c.saved), 30, "a cell that is half empty gets no warning")
		require.Contains(c.T, warnings, "east will soon be too full to repair the loss of a host, in cell 0")

		c.Halt(c.east[4:5])
		time.Sleep(2 * time.Minute)
		east, _ := c.eastsStatus()
		require.Zero(c.T, east.DegradedPacks)

		c.BootAndSettle(c.east[4:5])
		c.fill(6)
		time.Sleep(nodetest.SettleTime)
		_, warnings = c.eastsStatus()
		require.Contains(c.T, warnings, "east is too full to repair the loss of a host")
	})
}
