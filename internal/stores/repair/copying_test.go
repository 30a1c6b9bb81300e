package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// withTinyEast has disks at east that are smaller than the gap that is usually worth a move.
func withTinyEast(t *testing.T) *packstest.Cluster {
	return packstest.New(t, 1, func(n *packstest.Node) {
		if n.Peer.Self().Site == 0 {
			n.Capacity = 1 << 20
		}
	})
}

func startCopying(c *packstest.Cluster) {
	for _, i := range packstest.East {
		c.Nodes[i].Copying.Store(true)
	}
}

func TestACellThatIsCopyingMovesShardsAcrossAnyGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withTinyEast(t)
		all := fillWithout(c, 6, 7)
		time.Sleep(time.Minute)
		require.Zero(t, c.Nodes[6].Disk().Space().Used+c.Nodes[7].Disk().Space().Used)

		startCopying(c)
		time.Sleep(time.Hour)
		before := stripes(c)
		time.Sleep(time.Hour)
		require.Equal(t, before, stripes(c))
		require.Positive(t, c.Nodes[6].Disk().Space().Used)
		require.Positive(t, c.Nodes[7].Disk().Space().Used)
		require.Equal(t, len(all)*vault.PackShards, shardsAtEast(c))
		c.MustBeWhole(0, all...)
	})
}

func TestAFullNodeSoonFreesWhatFailedCopiesHaveLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withTinyEast(t)
		disk := c.Nodes[0].Disk()
		leave := func() {
			for count := uint64(1); disk.Space().Free > 0; count++ {
				shards := pack.Narrow.Split(pack.NewBuffer(), vault.NewPackID(0, 1, count), refset.Slots(nil).With(0), packstest.RandomChunks(1, 64<<10))
				require.NoError(t, disk.Put(t.Context(), shards[0], c.Nodes[0].Log.Applied(), true))
			}
		}
		startCopying(c)
		leave()
		// The disk is full again each time that the node looks.
		for range 3 {
			for began := time.Now(); disk.Space().Free <= 0; time.Sleep(100 * time.Millisecond) {
				require.Less(t, time.Since(began), time.Minute)
			}
			leave()
		}
	})
}
