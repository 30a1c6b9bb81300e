package refset

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestAPatchFollowsTheChangeAndFitsOnlyItsParent(t *testing.T) {
	rng, tally := rand.New(rand.NewPCG(1, 2)), Tally{Set{}, Repeats{}}
	use := func(times int) [][]byte {
		for range times {
			pack := vault.NewPackID(vault.CellID(rng.IntN(3)), rng.Int64N(1000), 7)
			require.NoError(t, tally.Add(pack, []uint16{uint16(rng.IntN(3)), uint16(rng.IntN(400))}, 1))
		}
		return append(tally.Refs.EncodeParts(4000), tally.Repeats.EncodeParts(4000)...)
	}
	before := use(10_000)
	for night := range 20 {
		after := use(night)
		patch := Diff(before, after, 1<<20)
		require.Less(t, len(patch), 20*len(after)+200*night)
		got, err := Patch(before, patch)
		require.NoError(t, err)
		require.Equal(t, after, got)

		for _, wrong := range [][][]byte{nil, before[1:], use(5)} {
			_, err = Patch(wrong, patch)
			require.ErrorIs(t, err, vault.Stale)
		}
		before = use(0)
	}
	require.Nil(t, Diff(before, use(1000), 5000))
}

func FuzzPatch(f *testing.F) {
	set := Of(vault.Ref{Pack: vault.NewPackID(1, 2, 3), Slot: 300}).Encode()
	f.Add(set, set)
	f.Add(set, Diff([][]byte{set}, [][]byte{set}, 100))
	f.Fuzz(func(t *testing.T, from, other []byte) {
		_, _ = Patch([][]byte{from}, other)
		got, err := Patch([][]byte{from}, Diff([][]byte{from}, [][]byte{other}, 1<<30))
		require.NoError(t, err)
		require.Equal(t, string(other), string(got[0]))
	})
}
