package packs

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestOnlyAChunksOwnKeyCanHaveItMarkedSpoilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		key, chunks := vault.ChunkKey{1}, randomChunks(3, 1000)
		chunks[1].ID = key.ID()
		s, err := c.tryStore(0, chunks)
		require.NoError(t, err)
		pointers := []vault.Pointer{{Ref: s.refs[0], Key: key}, {Ref: s.refs[1], Key: key}}
		bad, misnamed, err := c.nodes[0].Mend(t.Context(), pointers, func(*vault.Pointer, []byte) bool { return false })
		require.NoError(t, err)
		require.Equal(t, refset.Of(s.refs[1]), bad)
		require.Equal(t, refset.Of(s.refs[0]), misnamed)
		p := c.nodes[0].record(s.refs[0].Pack)
		missed, _ := p.Classify(p.AllSlots())
		require.Equal(t, refset.Slots(nil).With(s.refs[1].Slot), missed)
		require.EqualValues(t, 1, c.report(0).Cell.LostPacks)
		c.mustRead(0, s) // no bytes were given up

		c.reclaim(s.refs[0], s.refs[2])
		require.Zero(t, c.report(0).Cell.LostPacks)
	})
}

func TestAChunkOfTheWrongLengthIsMendedEvenIfHalfPatched(t *testing.T) {
	for _, shards := range []int{3, vault.TotalShards} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			s := c.store(0, 5, 1000)
			ref, via := s.refs[2], c.nodes[0]
			wrong := pack.Split(nil, ref.Pack, refset.Slots(nil).With(ref.Slot), randomChunks(1, 10))
			require.NoError(t, via.cell.Patch(t.Context(), via.record(ref.Pack).Stripe.Nodes[:shards], wrong, via.log.Applied()))
			bad, _, err := via.Mend(t.Context(), []vault.Pointer{{Ref: ref}}, func(_ *vault.Pointer, sealed []byte) bool {
				return bytes.Equal(sealed, s.chunks[2].Sealed)
			})
			require.NoError(t, err)
			require.Empty(t, bad)
			c.mustBeWhole(0, s)
		})
	}
}
