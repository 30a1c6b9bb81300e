//go:build unix

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/bench/storm"
)

func TestAgedServersRestoreAtOnceWithoutTheIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--chunk-size", "1KiB")
	var result storm.Result
	c.json(&result, "bench", "storm", "--servers", "20", "--nights", "10", "--critical", "2", "--rounds", "1")
	require.Positive(t, result.Erased)
	require.Positive(t, result.Reclaimed)
	for _, figures := range []*storm.Figures{result.Fresh, result.Aged} {
		require.Greater(t, figures.Bytes, int64(1<<20))
		require.Positive(t, figures.BytesRead)
		require.Zero(t, figures.IndexLookups)
	}
	require.True(t, c.status().Healthy)
}
