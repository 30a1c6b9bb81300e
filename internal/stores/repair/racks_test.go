package repair_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// racked has a cell with a node for each letter, in the rack of that name.
func racked(t *testing.T, racks string) *packstest.Cluster {
	return packstest.NewSized(t, 1, len(racks), func(n *packstest.Node) {
		n.Peer.Self().Rack = string(racks[int(n.Peer.Self().Id-1)%len(racks)])
	})
}

// inRacks runs a test on such a cell with many packs.
func inRacks(t *testing.T, racks string, test func(*packstest.Cluster, packstest.Stored)) {
	synctest.Test(t, func(t *testing.T) {
		c := racked(t, racks)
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

// putInDoubt tells the nodes of the first cell that some of them are in doubt, and returns the IDs of those.
func putInDoubt(c *packstest.Cluster, nodes ...int) (ids []uint32) {
	for _, i := range nodes {
		ids = append(ids, c.Nodes[i].Peer.Self().Id)
	}
	for _, n := range c.Nodes[:len(c.Nodes[0].Peer.Members())] {
		n.Peer.Health().SetInDoubt(ids)
	}
	return ids
}

func TestTD1_RacksComeBeforeDoubtAndTakeTheFewestNodesInDoubt(t *testing.T) {
	for _, one := range []struct {
		racks   string
		inDoubt []int
		most    int // of six shards
	}{
		{"aaabbbccc", []int{0, 1, 2, 3}, 2},
		{"aaabbbccc", []int{0, 1, 3, 4, 6}, 2},
		{"aaabbbccc", []int{0, 1, 2, 3, 4}, 3},
		{"aaabbbcccddd", []int{0, 1, 2, 3, 4, 5, 6, 7}, 3},
		{"aabbccdd", []int{0, 1, 2, 3}, 2},
		{"aabccccc", []int{0, 1, 2}, 2}, // these racks are crowded in any case
	} {
		synctest.Test(t, func(t *testing.T) {
			c := racked(t, one.racks)
			ids, peer := putInDoubt(c, one.inDoubt...), c.Nodes[0].Peer
			for range 200 {
				chosen := site.Placement(peer, nil)[:6]
				if site.Uncrowded(peer.Members()) >= 6 {
					require.Equal(t, 6, site.Uncrowded(chosen), "%+v", one)
				}
				inDoubt := slices.DeleteFunc(chosen, func(n *site.Node) bool { return !slices.Contains(ids, n.Id) })
				require.LessOrEqual(t, len(inDoubt), one.most, "%+v", one)
			}
		})
	}
}

func TestTD1_APackThatIsCrowdedWithEveryNodeUpIsCountedAndSpread(t *testing.T) {
	inRacks(t, "aaabbbccc", func(c *packstest.Cluster, all packstest.Stored) {
		time.Sleep(time.Minute) // every node has audited, and found nothing
		for _, slow := range c.Nodes[7:9] {
			c.Nodes[0].Peer.Health().Note(slow.Peer.Self().NodeID(), site.Lagging)
		}
		all = all.With(c.Store(0, chunksEach, 1000))
		require.Positive(c, crowded(c))
		time.Sleep(2 * repair.AuditTick)
		require.True(c, crowded(c) == 0 || c.Report(0).Cell.Crowded)
		time.Sleep(time.Minute)
		require.Zero(c, crowded(c))
		require.False(c, c.Report(0).Cell.Crowded)
		c.MustBeWhole(0, all)
	})
}

func TestTD2_ACrowdedPackIsSpreadAlthoughItsSlotsAreCondemned(t *testing.T) {
	inRacks(t, "aaabbbcc", func(c *packstest.Cluster, all packstest.Stored) {
		halt(c, 6, 7)
		time.Sleep(time.Minute)
		require.Positive(c, crowded(c))
		log := c.Nodes[0].Peer.Log
		state, release := log.Snapshot()
		for command := range packdir.Sweeps(state, packdir.Cycle(state)+1, packdir.Marks{}, time.Now().UnixMilli()) {
			_, err := command.Propose(c.Context(), log)
			require.NoError(c, err)
		}
		release()

		c.Start(6)
		c.Start(7)
		time.Sleep(time.Minute)
		require.Zero(c, crowded(c))
		require.False(c, c.Report(0).Cell.Crowded)
		c.Reclaim(all.Refs...) // backups turn out to reach them all
		c.MustBeWhole(0, all)
	})
}

func TestTD2_ACrowdedPackThatIsReclaimedNoLongerCounts(t *testing.T) {
	inRacks(t, "aaabbbcc", func(c *packstest.Cluster, _ packstest.Stored) {
		halt(c, 6, 7)
		time.Sleep(time.Minute)
		require.True(c, c.Report(0).Cell.Crowded)
		c.Reclaim()
		time.Sleep(time.Minute)
		require.False(c, c.Report(0).Cell.Crowded)
	})
}
