package backup

import (
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// noteChangingName warns of a name that seems to be new in each run. A policy keeps the last backup of every name (R17),
// so it would keep all of these. A number that an earlier backup had too, such as a ward's, gets no warning.
func (r *run) noteChangingName(manifest *api.Manifest, saved *api.Backup) {
	if r.independent() || saved.GetKeepUntil() != 0 {
		return
	}
	started := time.Unix(0, manifest.ScanStarted)
	for _, path := range manifest.Paths {
		part := policy.ChangingPart(path, started)
		if part != nil && (saved.GetPlace().GetPrevious() == 0 || policy.NamesStart(path, started)) {
			r.tell(Note{Warning, string(path), fmt.Sprintf("policies take %q for part of its name, and keep the last backup of each name until it is erased. "+
				"To have these backups thinned, use one name (for a folder, with --as), or write the time as in 2027-01-08T23-30-05", part)})
			return
		}
	}
}
