package cycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestTwoCyclesReclaimExactlyTheGarbage(t *testing.T) {
	for _, options := range []Options{{Slots: 5_000_000, Cells: 5, Seed: 1}, {Slots: 100_000, Cells: 5, Seed: 1, Small: true}, {Slots: 500_000, Cells: 2, Dir: t.TempDir()}} {
		result, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.GreaterOrEqual(t, result.Slots, options.Slots)
		require.NotZero(t, result.Reclaimed)
		require.Greater(t, result.Cold.Pairs, result.Packs)
		require.Zero(t, result.Warm.Pairs)
	}
}

func TestBadSizesAreRefused(t *testing.T) {
	_, err := Run(t.Context(), Options{Slots: 1})
	require.ErrorIs(t, err, vault.Invalid)
}
