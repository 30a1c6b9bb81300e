package witness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withClocks runs something while some clocks are wrong, and then puts them right.
func (w ward) withClocks(machines []*nodetest.Machine, by time.Duration, run func()) {
	const noticed = 3 * time.Second
	w.Skew(machines, by)
	time.Sleep(noticed)
	run()
	w.Skew(machines, 0)
	time.Sleep(noticed)
}

func (w ward) saveAt(siteName string, seed uint64) client.BackupID {
	w.T.Helper()
	saved, err := w.try(siteName, nodetest.Noise(seed, 1000), full)
	require.NoError(w.T, err)
	return saved.ID
}

func (w ward) park(seed uint64) client.BackupID {
	return w.Park("east", nodetest.Noise(seed, 1000), client.BackupOptions{Source: "ward"}).ID
}

func TestEX6_ABackupThatWasParkedUnderFastClocksDisplacesNoNewerOne(t *testing.T) {
	for _, down := range []time.Duration{80 * time.Second, 12 * time.Minute} {
		t.Run(down.String(), func(t *testing.T) {
			atBothLevels(t, noPeriods(), func(t *testing.T, w ward) {
				w.saveAt("east", 1)
				w.Cut()
				var parked client.BackupID
				w.withClocks(w.At(nodetest.East), 10*time.Minute, func() { parked = w.park(2) })
				allow := w.JoinWithoutCommits()
				newest := w.saveAt("west", 3)
				w.StopSite(nodetest.East)
				time.Sleep(down)
				allow()
				w.StartSite(nodetest.East)
				w.Healthy()
				if listed := w.Saved("west"); w.level >= vault.ProofLevel {
					require.Equal(t, ids{parked, newest}, listed[1:])
				}
				time.Sleep(down + time.Minute) // past the pause in expiry
				require.Contains(t, w.left(), newest)
				require.Equal(t, ids{w.saveAt("west", 4)}, w.left())
			})
		})
	}
}
