//go:build unix

package sites

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

func TestEveryPromiseHoldsInAShortHistoryOfFaults(t *testing.T) {
	t.Parallel()
	c := e2e.StartBusyCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms", "--max-skew", "2s", "--upload-timeout", "5s", "--policy-delay", "1s")
	record := filepath.Join(t.TempDir(), "history.jsonl")
	var ran, checked history.Result
	// How long the whole run takes depends on what shares its cores. CI also runs it alone, and limits that.
	c.WithNoLimit().JSON(&ran, "bench", "history", "--faults", "6", "--clients", "10", "--record", record)
	file, err := os.Open(record)
	require.NoError(t, err)
	defer file.Close()
	events, err := history.ReadRecord(file)
	require.NoError(t, err)
	var healing time.Duration
	for _, e := range events {
		require.Less(t, e.End-e.Start, e2e.Patience, "%+v", e)
		if e.What == "the cluster heals" {
			healing += e.End - e.Start
		}
	}
	require.Positive(t, healing)
	require.Less(t, healing, e2e.Patience)
	require.Equal(t, 6, ran.Faults)
	require.Empty(t, ran.Violations)
	require.Positive(t, ran.Answers["backup"]["done"])
	require.Positive(t, ran.Answers["restore"]["done"])

	c.JSON(&checked, "bench", "history", "--check", record)
	require.Equal(t, ran, checked)
}
