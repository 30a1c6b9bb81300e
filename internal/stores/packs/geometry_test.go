package packs_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestBothSitesCodeAPackAsItsSenderChose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cellNodes = 16
		c := packstest.NewSized(t, 1, cellNodes)
		for g := pack.Narrow; g <= pack.Widest; g++ {
			chunks := packstest.RandomChunks(1, 1000)
			id, err := c.Nodes[0].StoreTwice(g, chunks)
			require.NoError(t, err)
			for _, via := range []int{0, cellNodes} {
				require.Equal(t, g, c.Nodes[via].Record(id).Stripe.Geometry())
				c.MustBeWhole(via, packstest.Stored{Chunks: chunks, Refs: []vault.Ref{{Pack: id}}})
			}
		}
		require.Equal(t, pack.Narrow, c.Nodes[0].Record(c.Store(0, 1, 1000).Refs[0].Pack).Stripe.Geometry())
	})
}

func TestAPackThatIsTooWideForItsCellIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, err := c.Nodes[0].StoreTwice(8, packstest.RandomChunks(1, 1000))
		require.ErrorContains(t, err, "a pack needs 10 nodes, and the cell has 8")
		require.Nil(t, c.Nodes[0].Record(id))
		require.Empty(t, c.EastDisks())
	})
}
