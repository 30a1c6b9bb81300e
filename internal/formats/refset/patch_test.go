package refset

import (
	"fmt"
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

// BenchmarkCommit is the work of a tiny change that still follows the whole refset: the gateway's, and one replica's.
func BenchmarkCommit(b *testing.B) {
	for _, packs := range []int{15_000, 150_000} {
		set := Set{}
		for i := range packs {
			set[vault.NewPackID(0, int64(i), 7)] = Slots{}.WithRange(0, 64)
		}
		parent := set.EncodeParts(256 << 10)
		var patch []byte
		b.Run(fmt.Sprint("gateway/", packs), func(b *testing.B) {
			for b.Loop() {
				inherited := Set{}
				for _, part := range parent {
					require.NoError(b, inherited.MergeEncoded(part))
				}
				refs := inherited.Clone()
				refs.Add(vault.Ref{Pack: vault.NewPackID(0, int64(packs), 7)})
				require.Len(b, refs.Without(inherited), 1)
				patch = Diff(parent, refs.EncodeParts(256<<10), 1<<20)
			}
			b.ReportMetric(float64(len(patch)), "logged-B")
		})
		b.Run(fmt.Sprint("replica/", packs), func(b *testing.B) {
			for b.Loop() {
				_, err := Patch(parent, patch)
				require.NoError(b, err)
			}
		})
	}
}
