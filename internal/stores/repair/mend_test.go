package repair_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestOnlyAChunksOwnKeyCanHaveItMarkedSpoilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		key, chunks := vault.ChunkKey{1}, packstest.RandomChunks(3, 1000)
		chunks[1].ID = key.ID()
		s, err := c.TryStore(0, chunks)
		require.NoError(t, err)
		pointers := []vault.Pointer{{Ref: s.Refs[0], Key: key}, {Ref: s.Refs[1], Key: key}}
		bad, misnamed, err := c.Nodes[0].Repair.Mend(t.Context(), pointers, func(*vault.Pointer, []byte) bool { return false })
		require.NoError(t, err)
		require.Equal(t, refset.Of(s.Refs[1]), bad)
		require.Equal(t, refset.Of(s.Refs[0]), misnamed)
		p := c.Nodes[0].Record(s.Refs[0].Pack)
		missed, _ := p.Classify(p.AllSlots())
		require.Equal(t, refset.Slots(nil).With(s.Refs[1].Slot), missed)
		require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)
		c.MustRead(0, s) // no bytes were given up

		c.Reclaim(s.Refs[0], s.Refs[2])
		require.Zero(t, c.Report(0).Cell.LostPacks)
	})
}

func TestAChunkOfTheWrongLengthIsMendedEvenIfHalfPatched(t *testing.T) {
	for _, shards := range []int{3, vault.PackShards} {
		synctest.Test(t, func(t *testing.T) {
			c := packstest.New(t, 1)
			s := c.Store(0, 5, 1000)
			ref, via := s.Refs[2], c.Nodes[0]
			wrong := pack.Narrow.Split(nil, ref.Pack, refset.Slots(nil).With(ref.Slot), packstest.RandomChunks(1, 10))
			require.NoError(t, via.Cell().Patch(t.Context(), via.Record(ref.Pack).Stripe.Nodes[:shards], wrong, via.Log.Applied()))
			bad, _, err := via.Repair.Mend(t.Context(), []vault.Pointer{{Ref: ref}}, func(_ *vault.Pointer, sealed []byte) bool {
				return bytes.Equal(sealed, s.Chunks[2].Sealed)
			})
			require.NoError(t, err)
			require.Empty(t, bad)
			c.MustBeWhole(0, s)
		})
	}
}
