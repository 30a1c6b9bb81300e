//go:build unix

package shapes_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Each backup takes 1.85% of the space for shards at east, so these fill 78% of it.
const backupsOfACrowdedCell = 42

func (c *crowded) eastsStatus() (site client.SiteStatus, warnings string) {
	status, err := c.Client("east").Status(c.T.Context())
	require.NoError(c.T, err)
	return status.Sites[0], strings.Join(status.Warnings, "\n")
}

func TestRepairLeavesRoomForBackups(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		require.Equal(c.T, backupsOfACrowdedCell, c.fill(backupsOfACrowdedCell))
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
		c.isWholeAtEast()
	})
}

// There is room for about half of the lost shards. That is enough to give each pack one spare shard again.
func TestRepairSpendsScarceRoomOnPacksWithNoParityLeft(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		require.Equal(c.T, 38, c.fill(38))
		c.Halt(c.east[4:6])
		time.Sleep(2 * time.Minute)
		east, _ := c.eastsStatus()
		require.NotZero(c.T, east.DegradedPacks)
		require.Equal(c.T, 1, east.FailuresTolerated)
	})
}

func TestTheOnlyCopyWithNoParityLeftComesBeforeTheRoomForBackups(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		require.Equal(c.T, 46, c.fill(46))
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

// Here each node has a host of its own.
func TestStatusWarnsWhileThereIsStillRoomToRepairAHost(t *testing.T) {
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
