//go:build unix

package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/bench/night"
)

func TestASmallNightPassesItsChecksWhileALeaderIsKilled(t *testing.T) {
	t.Parallel()
	c := e2e.StartBusyCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms")
	var result night.Result
	c.JSON(&result, "bench", "night", "--scale", "0.01", "--at-once", "64", "--kill-leader")
	require.Len(t, result.Nights, night.Nights)
	first, last := result.Nights[0], result.Nights[night.Nights-1]
	require.Equal(t, 520, last.Backups)
	require.Equal(t, 52, last.Erased)
	require.Positive(t, last.Reclaimed)
	require.Less(t, last.SentBytes, first.SentBytes/2)
	require.Less(t, result.DuplicateChunks*100, result.Chunks)
}

func TestASmallNightPassesItsChecksAfterASiteWasAway(t *testing.T) {
	t.Parallel()
	c := e2e.StartBusyCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms")
	var result night.Result
	c.JSON(&result, "bench", "night", "--scale", "0.005", "--at-once", "64", "--site-away")
	require.Equal(t, night.AwayNights*260, result.CatchUp.Parked)
	require.Less(t, result.DuplicateChunks*100, result.Chunks)
}
