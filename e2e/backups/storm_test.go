//go:build unix

package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/bench/storm"
)

func TestAgedServersRestoreAtOnceWithoutTheIndex(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB")
	var result storm.Result
	c.JSON(&result, "bench", "storm", "--servers", "20", "--nights", "10", "--critical", "2", "--rounds", "1")
	require.Positive(t, result.Erased)
	require.Positive(t, result.Reclaimed)
	for _, figures := range []*storm.Figures{result.Fresh, result.Aged} {
		require.Greater(t, figures.Bytes, int64(1<<20))
		require.Positive(t, figures.BytesRead)
		require.Zero(t, figures.IndexLookups)
	}
	require.True(t, c.Status().Healthy)
}
