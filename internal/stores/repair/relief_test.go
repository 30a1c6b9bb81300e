package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

const smallDisk = 12 << 20

// withSmallEast has room at west for all that a test stores.
func withSmallEast(t *testing.T, options ...func(*packstest.Node)) *packstest.Cluster {
	return packstest.New(t, 1, append(options, func(n *packstest.Node) {
		if n.Peer.Self().Site == 0 {
			n.Capacity = smallDisk
		}
	})...)
}

// fillEast stores packs until the cell is full, or one of its disks has so many bytes.
func fillEast(c *packstest.Cluster, used int64) (all []packstest.Stored) {
	for !slices.ContainsFunc(packstest.East, func(i int) bool { return c.Nodes[i].Disk().Space().Used >= used }) {
		s, err := c.TryStore(0, packstest.RandomChunks(8, 128<<10))
		if err != nil {
			require.Equal(c, vault.Full, vault.KindOf(err))
			break
		}
		all = append(all, s)
	}
	return all
}

// fillWithout fills the cell while some nodes are away.
func fillWithout(c *packstest.Cluster, away ...int) (all []packstest.Stored) {
	for _, i := range away {
		c.Nodes[i].Halt()
	}
	all = fillEast(c, smallDisk)
	for _, i := range away {
		c.Start(i)
	}
	return all
}

func stripes(c *packstest.Cluster) (all [][]uint32) {
	c.Nodes[0].Log.View(func(r rsm.Reader) {
		for p := range packdir.Stored(r) {
			all = append(all, p.Stripe.Nodes)
		}
	})
	return all
}

func TestAFullCellMovesShardsToItsEmptyNodesAndComesToRest(t *testing.T) {
	for _, away := range [][]int{{7}, {6, 7}} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := withSmallEast(t)
				all := fillWithout(c, away...)
				for more := all; len(more) > 0; all = append(all, more...) {
					time.Sleep(time.Minute)
					more = fillEast(c, smallDisk)
				}
				for _, i := range packstest.East {
					require.Less(t, c.Nodes[i].Disk().Space().Free, int64(2*repair.LeastGap), "node %d", i)
				}
				time.Sleep(time.Hour) // the shards of the refused packs go, which makes room
				before := stripes(c)
				time.Sleep(time.Hour)
				require.Equal(t, before, stripes(c))
				require.Equal(t, len(all)*vault.PackShards, shardsAtEast(c))
				c.MustBeWhole(0, all...)
			})
		})
	}
}

func TestNoShardMovesWhileEveryNodeHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withSmallEast(t)
		c.Nodes[7].Halt()
		fillEast(c, smallDisk/2)
		c.Start(7)
		before := stripes(c)
		time.Sleep(time.Hour)
		require.Equal(t, before, stripes(c))
	})
}

// sharedDisk has the same free space for every node.
type sharedDisk struct{ vfs.FS }

func (sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 11 << 20, TotalBytes: 64 << 20}, nil
}

func TestNodesThatShareADiskTradeNoShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.FS = sharedDisk{n.FS} })
		c.Nodes[7].Halt()
		fillEast(c, 1<<20)
		c.Start(7)
		before := stripes(c)
		time.Sleep(time.Hour)
		require.True(t, c.Nodes[0].SpaceIsLow())
		require.Equal(t, before, stripes(c))
	})
}

func TestMovedShardsStillOutlastTheLossOfARack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const racks = "aabbcddd"
		c := withSmallEast(t, func(n *packstest.Node) { n.Peer.Self().Rack = string(racks[(n.Peer.Self().Id-1)%packstest.CellNodes]) })
		all := fillWithout(c, 6, 7)
		time.Sleep(time.Hour)
		require.NotEmpty(t, c.Nodes[7].Disk().List())
		for _, nodes := range stripes(c) {
			counts := map[byte]int{}
			for _, id := range nodes {
				counts[racks[id-1]]++
				require.LessOrEqual(t, counts[racks[id-1]], vault.PackParityShards, nodes)
			}
		}
		c.MustBeWhole(0, all...)
	})
}

func TestNoShardOfAPackMovesWhileOneOfItsNodesIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withSmallEast(t)
		fillWithout(c, 6, 7)
		c.Nodes[5].Halt()
		before := stripes(c)
		time.Sleep(repair.DeadGrace - time.Second)
		require.Equal(t, before, stripes(c))
	})
}
