package refset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// changed returns counts in which some refs are used more often, less often or not at all, and some are new.
func changed(rng *rand.Rand, uses map[vault.Ref]int64) (parts [][]byte) {
	for range rng.IntN(200) {
		pack := vault.NewPackID(vault.CellID(rng.IntN(3)), 1, rng.Uint64N(12))
		from, count := rng.IntN(3)*120+rng.IntN(20), max(rng.Int64N(9)-4, 0)
		for slot := range rng.IntN(30) {
			uses[vault.Ref{Pack: pack, Slot: uint16(from + slot)}] = count
		}
	}
	tally := Tally{Refs: Set{}, Repeats: Repeats{}}
	for ref, count := range uses {
		if err := tally.Add(ref.Pack, []uint16{ref.Slot}, count); err != nil {
			panic(err)
		}
	}
	partBytes := 20 << rng.IntN(8)
	return append(tally.Refs.EncodeParts(partBytes), tally.Repeats.EncodeParts(partBytes)...)
}

func joined(t *testing.T, parts ...[]byte) Set {
	all := Set{}
	for _, part := range parts {
		require.NoError(t, all.MergeEncoded(part))
	}
	return all
}

func TestR9_ADifferenceGivesTheSameBytesAndAddsAllThatItsBaseLacks(t *testing.T) {
	for seed := range uint64(40) {
		rng, uses := rand.New(rand.NewPCG(seed, 0)), map[vault.Ref]int64{}
		base := changed(rng, uses)
		for range 5 {
			parts := changed(rng, uses)
			d := Differ(base, parts, math.MaxInt)
			require.NotNil(t, d, "seed %d", seed)
			got, err := d.Apply(base)
			require.NoError(t, err)
			require.Equal(t, parts, got)
			added, all := joined(t, d.Added()), joined(t, parts...)
			require.True(t, all.Covers(added), "seed %d", seed)
			require.True(t, added.Covers(all.Without(joined(t, base...))), "seed %d", seed)
			require.Nil(t, Differ(base, parts, len(d)-1))
			base = parts
		}
	}
}

func TestADamagedDifferenceGivesAnErrorOrTheSameBytes(t *testing.T) {
	rng, uses := rand.New(rand.NewPCG(1, 0)), map[vault.Ref]int64{}
	base, parts, other := changed(rng, uses), changed(rng, uses), changed(rng, uses)
	d := Differ(base, parts, math.MaxInt)
	_, err := d.Apply(other)
	require.ErrorIs(t, err, vault.Stale)
	for at := range d {
		flipped := slices.Clone(d)
		flipped[at] ^= 1 << rng.IntN(8)
		for _, damaged := range []Difference{flipped, d[:at]} {
			if got, err := damaged.Apply(base); err == nil {
				require.Equal(t, parts, got)
			}
		}
	}
}

func TestMalformedPartsHaveNoDifference(t *testing.T) {
	good := Of(vault.Ref{Pack: vault.NewPackID(1, 1, 1), Slot: 3}).Encode()
	for _, part := range [][]byte{nil, {0xff, 1}, good[:len(good)-1], append(slices.Clone(good), 7)} {
		require.Nil(t, Differ([][]byte{good}, [][]byte{part}, math.MaxInt))
	}
}
