package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// OldestErasure returns the date of the oldest erasure or redaction, among the recent ones, since which fewer than so many
// epochs have been logged, or 0. Epochs do not count while an upload keeps the backup as its parent.
func OldestErasure(r rsm.Reader, epochs int) (date int64) {
	var last vault.BackupID
	for k := range rsm.ScanPrefix(r, retiredTable.key()) {
		id := vault.BackupID(k[prefixSize:])
		if id == last {
			continue
		}
		last = id
		if age := r.Get(lingerTable.key().id(id)); age != nil && int(age[0]) >= epochs {
			continue
		}
		if erased := GetTombstone(r, id).GetErasure().GetDate(); erased != 0 && (date == 0 || erased < date) {
			date = erased
		}
	}
	return date
}
