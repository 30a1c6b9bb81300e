package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// parent returns how many files a live backup has, and whether the source's next may build on it (R3).
func (m *machine) parent(id vault.BackupID, source string) (files uint64, usable bool) {
	b := liveBackup(m, id)
	if b == nil {
		return 0, false
	}
	unconfirmed := id.Home() == m.at.Site && GetIntent(m, id).unconfirms() // only the home has intents
	return b.Files, b.Source == source && !b.Damaged && !unconfirmed && !m.reachesLoss(id)
}

// reachesLoss reports whether a live backup has chunks that the site knows to be lost. A check marks it damaged only later.
func (m *machine) reachesLoss(id vault.BackupID) bool {
	return packdir.ListedLosses(m) > 0 && packdir.ReachesLoss(m, liveBackup(m, id).EncodedRefs(m)...)
}
