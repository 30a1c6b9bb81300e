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

func TestAPackThatIsTooWideForItsCellIsStoredNarrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, chunks := packstest.New(t, 1), packstest.RandomChunks(1, 1000)
		id, err := c.Nodes[0].StoreTwice(pack.Wide, chunks)
		require.NoError(t, err)
		for _, via := range []int{0, packstest.West} {
			require.Equal(t, pack.Narrow, c.Nodes[via].Located(id).Stripe.Geometry())
			c.MustBeWhole(via, packstest.Stored{Chunks: chunks, Refs: []vault.Ref{{Pack: id}}})
		}
	})
}
