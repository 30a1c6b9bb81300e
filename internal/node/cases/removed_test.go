package cases

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// redactAtRandom returns the entries that one to three redactions leave, and their runs.
func redactAtRandom(random *rand.Rand, entries []int) (left []int, chain removals) {
	var steps []*Erasures_Runs
	left = slices.Clone(entries)
	for range 1 + random.IntN(3) {
		var removed runs
		left = slices.DeleteFunc(left, func(entry int) bool {
			gone := entry > 0 && random.IntN(4) == 0
			removed.add(gone)
			return gone
		})
		steps = append(steps, &Erasures_Runs{Counts: removed})
	}
	return left, removalsOf(steps)
}

func TestF221_PositionsTellWhatTheOtherCopyLacked(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		entries := make([]int, 1+random.IntN(30))
		for i := range entries {
			entries[i] = i
		}
		own, ownChain := redactAtRandom(random, entries)
		theirs, theirChain := redactAtRandom(random, entries)
		o := owing{ownChain, theirChain}
		for _, entry := range own {
			owed, err := o.next()
			require.NoError(t, err)
			require.Equal(t, !slices.Contains(theirs, entry), owed, "seed %d", seed)
		}
		require.NoError(t, o.finish())
	}
}

func TestPositionsThatDoNotFitTheCopyAreRefused(t *testing.T) {
	chain := func(counts ...uint64) removals { return removalsOf([]*Erasures_Runs{{Counts: counts}}) }
	for _, o := range []owing{{chain(1, 1, 2), chain(2, 2)}, {chain(2, 1), chain(2, 2)}, {chain(2, 2), chain(2, 1)}} {
		for range 2 { // the copy's entries
			_, err := o.next()
			require.NoError(t, err)
		}
		require.ErrorIs(t, o.finish(), errRunsDiffer)
	}
}
