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
			_, err := at.StoreHere(t.Context(), id, chunks, pack.Sum(0, chunks))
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
