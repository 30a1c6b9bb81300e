package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// storeForeign gives nodes all the shards of a pack, as if from a log that had come much further.
func storeForeign(c *packstest.Cluster, nodes ...int) (id vault.PackID, s packstest.Stored) {
	id, s.Chunks = vault.NewPackID(0, 1, 1), packstest.RandomChunks(1, 1000)
	s.Refs = []vault.Ref{{Pack: id}}
	for _, raw := range pack.Narrow.Split(nil, id, refset.Slots(nil).With(0), s.Chunks) {
		for _, i := range nodes {
			require.NoError(c, c.Nodes[i].Disk().Put(c.Context(), raw, 1<<40, true))
		}
	}
	return id, s
}

func TestAShardOfAnotherHistoryStaysOnceItHasAPlaceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		synctest.Wait()
		id, s := storeForeign(c, packstest.East...)
		time.Sleep(repair.OrphanAge)
		before, release := c.Nodes[0].Log.Snapshot()
		defer release()
		_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, s.Chunks, pack.Sum(0, s.Chunks))
		require.NoError(t, err)
		n := c.Nodes[c.Holders(0, s)[0]]
		n.Log.Old.Store(&before)
		_, err = n.Repair.CompactDisk(t.Context(), shard.Routine)
		require.NoError(t, err)
		require.Len(t, n.Disk().List(), 1)
		c.MustBeWhole(0, s)
	})
}

func TestUnknownShardsStayBesideALossButNotPastTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadline, node = time.Hour, 1
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(deadline) })
		loseChunk(c, c.Store(0, 20, 1000), 3)
		_, s := storeForeign(c, node)
		restart(c, node, c.Nodes[node].FS)
		time.Sleep(deadline / 4)
		require.True(t, holdsBytes(c, s.Chunks[0].Sealed, node))
		time.Sleep(deadline / 4)
		require.False(t, holdsBytes(c, s.Chunks[0].Sealed, node))
	})
}
