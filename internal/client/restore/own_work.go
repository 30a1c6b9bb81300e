package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// checkNotOwnWork refuses a backup that was made of the destination while a restore rested in it. As the
// source's latest, it would take the place of the backup that is half restored, and bring back only what is there.
func (j *job) checkNotOwnWork(dest string) error {
	entries, _ := os.ReadDir(dest) // no folder, no staging
	for _, entry := range entries {
		unfinished, ok := stagedID(entry.Name())
		if !ok || unfinished == j.snapshot.ID() {
			continue
		}
		skipped := slices.ContainsFunc(j.snapshot.Manifest.GetCoverage().GetLeftOut(), func(path []byte) bool {
			_, name := tree.Split(string(path))
			return name == entry.Name()
		})
		// Releases up to 0.4.0 saved it.
		backup := &fitting{job: j}
		if skipped || backup.lookup(entry.Name()) != nil {
			return fmt.Errorf("backup %s was made while the restore of %s into this folder was unfinished, so nothing was changed: "+
				"name %[2]s to resume that, or remove %s to give it up", j.snapshot.ID(), unfinished, filepath.Join(dest, entry.Name()))
		}
		if backup.failure != nil {
			return backup.failure
		}
	}
	return nil
}
