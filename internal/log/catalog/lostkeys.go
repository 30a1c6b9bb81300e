package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// KeyLost reports whether neither site could rebuild a backup's key when this one last tried. A new secret ends that.
func KeyLost(r rsm.Reader, id vault.BackupID) bool { return r.Get(lostKeyTable.key().id(id)) != nil }

// LostKeys returns the backups for which KeyLost holds.
func LostKeys(r rsm.Reader) (ids []vault.BackupID) {
	for k := range rsm.ScanPrefix(r, lostKeyTable.key()) {
		// A removal leaves the entry, which says no more than the tombstone does.
		if id := idAtEnd(k); Kept(r, id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// KeyLostCommand records that b's key is lost, and marks it as damaged.
func KeyLostCommand(b *Backup) []byte { return revision(b, &Revise_KeyLost{KeyLost: true}).Encode() }
