package restore

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// An empty file with this suffix in a staging bears the time at which the first try stopped.
const stoppedSuffix = ".stopped"

// StoppedAt returns when the first try of a backup's restore to a folder last changed its staging.
func StoppedAt(path string, id vault.BackupID) (_ time.Time, found bool) {
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), stagingPrefix(id)+"-") {
			continue
		}
		info, err := os.Lstat(filepath.Join(path, entry.Name(), stagingPrefix(id)+stoppedSuffix))
		if err != nil {
			info, err = entry.Info()
		}
		if err == nil {
			return info.ModTime(), true
		}
	}
	return time.Time{}, false
}

// rememberStop comes before a later try changes the staging. It does not fail: without its file, a third try only
// needs the backup's ID.
func (d *destination) rememberStop() {
	name := d.prefix + stoppedSuffix
	if !d.resuming || !lacks(&d.staging, name) {
		return
	}
	if file, err := d.staging.createFile(name, false); err == nil {
		_ = target{in: d.staging, name: name, self: file}.setModTime(d.owner.modified)
		_ = file.close()
	}
}
