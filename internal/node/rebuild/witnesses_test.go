package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestR16_ThoseWhoShowAMarkIncludeOneWhoTookIt(t *testing.T) {
	for size := config.MinCellNodes; size <= 2*config.MaxCellNodes; size++ {
		require.LessOrEqual(t, 2*marksNeeded(size), size)
		for shown := range size {
			nodes := make([]testimony, size)
			for i := range nodes {
				nodes[i] = testimony{answered: i < size-1, marked: i < shown, seated: true}
			}
			require.Equal(t, shown+marksNeeded(size) > size, conclusive(nodes), "%d of %d", shown, size)
		}
	}
}

func TestR16_OnlyMarksThatCoverAllStandInForTheTwins(t *testing.T) {
	for pair, want := range map[[2]certainty]bool{
		{unsure, unsure}: false, {unsure, exhausted}: false, {unsure, covering}: true, {exhausted, exhausted}: true,
	} {
		require.Equal(t, want, suffice(pair[0], pair[1]), pair)
		require.Equal(t, want, suffice(pair[1], pair[0]), pair)
	}
}
