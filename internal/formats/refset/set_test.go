package refset_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// drawSet returns a Set and a naive copy of it.
func drawSet(t *rapid.T) (refset.Set, map[vault.Ref]bool) {
	set, naive := refset.Set{}, map[vault.Ref]bool{}
	for range rapid.IntRange(0, 12).Draw(t, "runs") {
		pack := vault.NewPackID(1, 1, rapid.Uint64Range(1, 3).Draw(t, "pack"))
		from := rapid.IntRange(0, vault.MaxSlots-1).Draw(t, "from")
		to := min(vault.MaxSlots, from+rapid.IntRange(1, 200).Draw(t, "length"))
		set[pack] = set[pack].WithRange(from, to)
		for slot := from; slot < to; slot++ {
			naive[vault.Ref{Pack: pack, Slot: uint16(slot)}] = true
		}
	}
	return set, naive
}

func requireSame(t *rapid.T, naive map[vault.Ref]bool, set refset.Set) {
	require.Equal(t, slices.SortedFunc(maps.Keys(naive), vault.Ref.Compare), slices.Collect(set.All()))
	require.Equal(t, len(naive), set.Len())
	for _, slots := range set {
		require.False(t, slots.Empty())
	}
}

func TestSetMatchesANaiveOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, naiveA := drawSet(t)
		b, naiveB := drawSet(t)

		union, naiveUnion := a.Clone(), maps.Clone(naiveA)
		union.Merge(b)
		maps.Copy(naiveUnion, naiveB)
		requireSame(t, naiveUnion, union)

		decoded, err := refset.Decode(a.Encode())
		require.NoError(t, err)
		for _, part := range b.EncodeParts(20) {
			require.NoError(t, decoded.MergeEncoded(part))
		}
		requireSame(t, naiveUnion, decoded)

		a.Subtract(b)
		maps.DeleteFunc(naiveA, func(ref vault.Ref, _ bool) bool { return naiveB[ref] })
		requireSame(t, naiveA, a)
		requireSame(t, naiveB, b)
	})
}

func FuzzDecode(f *testing.F) {
	whole := refset.Of(vault.Ref{Pack: vault.NewPackID(0, 1, 2), Slot: vault.MaxSlots - 1}).Encode()
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, raw []byte) {
		set, err := refset.Decode(raw)
		if err != nil {
			require.ErrorIs(t, err, vault.Invalid)
			return
		}
		again, err := refset.Decode(set.Encode())
		require.NoError(t, err)
		require.Equal(t, set.Encode(), again.Encode())
	})
}
