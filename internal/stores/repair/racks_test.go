package repair_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// inRacks has a cell with a node for each letter, in the rack of that name, and many packs.
func inRacks(t *testing.T, racks string, test func(*packstest.Cluster, packstest.Stored)) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.NewSized(t, 1, len(racks), func(n *packstest.Node) {
			n.Peer.Self().Rack = string(racks[int(n.Peer.Self().Id-1)%len(racks)])
		})
		all := smallPacksAtEast(c)
		require.Zero(t, crowded(c))
		test(c, all)
	})
}

// crowded counts the packs with three shards in a rack.
func crowded(c *packstest.Cluster) (packs int) {
	for _, nodes := range stripes(c) {
		counts := map[string]int{}
		for _, id := range nodes {
			rack := site.Among(c.Nodes[0].Peer.Members(), id).Rack
			if counts[rack]++; counts[rack] == 3 {
				packs++
			}
		}
	}
	return packs
}

func TestKE9_RepairPutsNoThirdShardInARack(t *testing.T) {
	for _, down := range [][]int{{4}, {4, 7}, {3, 4}} {
		inRacks(t, "aaabbbcccddd", func(c *packstest.Cluster, all packstest.Stored) {
			halt(c, down...)
			for range 60 { // not even for a moment
				time.Sleep(time.Second)
				require.Zero(c, crowded(c))
			}
			require.Zero(c, c.Report(0).Cell.DegradedPacks)
			c.MustRead(0, all)
		})
	}
}

func TestKE9_ShardsThatHadToCrowdARackAreNamedAndSpreadAgain(t *testing.T) {
	inRacks(t, "aaabbbcc", func(c *packstest.Cluster, all packstest.Stored) {
		warnings := func() string { return strings.Join(c.Report(0).Warnings, "\n") }
		halt(c, 6, 7)
		time.Sleep(time.Minute)
		require.Zero(c, c.Report(0).Cell.DegradedPacks)
		require.Positive(c, crowded(c))
		require.Contains(c, warnings(), "over two shards in one rack")
		require.True(c, c.Report(0).Cell.Crowded)

		c.Start(6)
		c.Start(7)
		time.Sleep(time.Minute)
		require.Zero(c, crowded(c))
		require.Empty(c, warnings())
		require.False(c, c.Report(0).Cell.Crowded)
		c.MustBeWhole(0, all)
	})
}
