package packs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestACopyFromTheTwinUsesHalfOfTheHeadroomAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Capacity = 1 << 20 })
		east, west := c.Nodes[0], c.Nodes[packstest.West]
		var count uint64
		store := func(at *packstest.Node, size int) (vault.PackID, error) {
			count++
			id, chunks := vault.NewPackID(0, 1, count), packstest.RandomChunks(1, size)
			_, err := at.StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
			return id, err
		}
		var err error
		for err == nil {
			_, err = store(west, 32<<10)
		}
		require.ErrorIs(t, err, vault.Full)

		copied := -1
		for err = nil; err == nil; copied++ {
			id, failed := store(east, 32<<10)
			require.NoError(t, failed)
			err = west.Pull(t.Context(), id)
		}
		require.ErrorIs(t, err, vault.Full)
		require.GreaterOrEqual(t, copied, 2)
		for _, n := range c.Nodes[packstest.West:] {
			const footers = 1 << 10
			space := n.Disk().Space()
			require.Greater(t, space.Free, -space.Headroom/2-footers)
		}
	})
}

func TestACopyThatDoesNotFitLeavesNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) {
			if self := n.Peer.Self(); self.Site == 1 && self.Id%packstest.CellNodes < 3 {
				n.Capacity = 100 << 10
			}
		})
		west := c.Nodes[packstest.West]
		pull := func(count uint64, size int) error {
			id, chunks := vault.NewPackID(0, 1, count), []pack.Chunk{{Sealed: make([]byte, size)}}
			_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
			require.NoError(t, err)
			room, err := west.RoomForCopies(t.Context())
			require.NoError(t, err)
			return west.PullWithin(t.Context(), id, room)
		}
		require.ErrorIs(t, pull(1, 392<<10), vault.Full)
		for _, n := range c.Nodes[packstest.West:] {
			require.Zero(t, n.Disk().Space().Used)
		}
		require.NoError(t, pull(2, 388<<10), "it fits in half of the headroom")
	})
}
