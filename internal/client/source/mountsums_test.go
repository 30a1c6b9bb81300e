package source

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSumsYieldTheirMountsWhateverIsAddedUnlessOneIsMissing(t *testing.T) {
	const room = 24 << 10
	for _, count := range []int{1, 2400, 100_000} { // the last is Linux's usual limit
		var members, others []string
		for i := range count {
			members = append(members, fmt.Sprint("/home/", i))
		}
		for i := range count / 10 {
			others = append(others, fmt.Sprint("/home/new", i))
		}
		sums := sumUp(members, nil, room)
		require.LessOrEqual(t, len(sums[0].Groups), room)
		solved := solveSums(sums, slices.Concat(members, others))
		require.Empty(t, solved.unsolved)
		require.Equal(t, slices.Sorted(slices.Values(members)), slices.Sorted(slices.Values(solved.members)))
		require.Len(t, solveSums(sums, slices.Concat(members[1:], others)).unsolved, 1)
	}
}
