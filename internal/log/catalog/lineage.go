package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// ErasedIn returns a backup whose erasure in this cell forbids the import of a line's last, or nil. The line is an
// original and its redacted copies, each made from the one before. Those very redactions forbid nothing.
func ErasedIn(r rsm.Reader, cell vault.CellID, line []vault.BackupID) (erased []byte) {
	for i, origin := range line {
		for id, b := range incarnations(r, cell, origin) {
			by := b.Gone.GetErasure().GetReplacement()
			leadsOn := i+1 < len(line) && len(by) == idSize && vault.BackupID(by).SameOrigin(line[i+1])
			if b.Gone.barsImport() && !leadsOn {
				return id[:]
			}
		}
	}
	return nil
}

// Originals returns the backup that each of this cell's redacted copies was made from. It reads every record.
func Originals(r rsm.Reader) map[vault.BackupID]vault.BackupID {
	originals := map[vault.BackupID]vault.BackupID{}
	for k, raw := range rsm.ScanPrefix(r, backupTable.key()) {
		b := decode[Backup](raw)
		if by := b.Gone.GetErasure().GetReplacement(); len(by) == idSize {
			originals[vault.BackupID(by)] = idAtEnd(k)
		}
		// Histories that had parted may each have made a copy, and the original's tombstone names only one.
		if original := b.Replaces.GetOriginal(); len(original) == idSize {
			originals[idAtEnd(k)] = vault.BackupID(original)
		}
	}
	return originals
}
