package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The policy thins the dumps before any alarm says that the files' backup, a moment earlier, is the last good one.
func TestF411_AJobThatRunsJustAfterAnotherHasABackupFromBeforeItsCut(t *testing.T) {
	const attack, files, dump = 5, 1, 2
	w := &ward{t: t, rules: rules("UTC", 1), locked: map[time.Time]bool{}}
	for night := range attack + 1 {
		w.save(Backup{Created: ranAt(night, 0), Series: files, Cut: ranAt(night-1, 0), Unusual: night == attack})
		w.save(Backup{Created: ranAt(night, 0).Add(10 * time.Second), Series: dump})
		w.thin(ranAt(night, 12))
		if night < attack {
			require.LessOrEqual(t, len(w.stored), 3, "each job's newest, and one more dump")
		}
	}
	cut := ranAt(attack-1, 0)
	require.True(t, w.has(cut))
	require.True(t, w.has(cut.Add(10*time.Second)), "the dump from before the alarm stays")
	isNormal := func(b Backup) bool { return b.Series == dump && !b.Created.After(cut) }
	require.True(t, slices.ContainsFunc(w.stored, isNormal), "each job has a last normal backup after an alarm")
}
