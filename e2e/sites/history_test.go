//go:build unix

package sites

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

func TestEveryPromiseHoldsInAShortHistoryOfFaults(t *testing.T) {
	t.Parallel()
	c := e2e.StartBusyCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms", "--max-skew", "2s", "--upload-timeout", "5s", "--policy-delay", "1s")
	record := filepath.Join(t.TempDir(), "history.jsonl")
	var ran, checked history.Result
	c.JSON(&ran, "bench", "history", "--faults", "6", "--clients", "10", "--record", record)
	require.Equal(t, 6, ran.Faults)
	require.Empty(t, ran.Violations)
	require.Positive(t, ran.Answers["backup"]["done"])
	require.Positive(t, ran.Answers["restore"]["done"])

	c.JSON(&checked, "bench", "history", "--check", record)
	require.Equal(t, ran, checked)
}
