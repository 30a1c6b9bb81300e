package catalog

import (
	"iter"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// lingerEpochs is how many epochs a removed backup's refset outlasts after its last pin. Cleanup reads it in
// the cycle that condemns its slots and in the one that reclaims them, and a restart may skip a cycle.
const lingerEpochs = 3

// EpochCommand returns the command that logs a cleanup epoch. The epoch never goes back.
func EpochCommand(epoch vault.Cycle) []byte { return EpochCommandAt(epoch, 0) }

// EpochCommandAt is EpochCommand with all that a format level allows.
func EpochCommandAt(epoch vault.Cycle, level vault.Level) []byte {
	return (&Command{Op: &Command_NextEpoch{NextEpoch: uint64(epoch)}, AgesParents: level >= vault.GuardLevel}).Encode()
}

// logEpoch also drops the refsets of removed backups that no upload has pinned for linger epochs.
// Doing it here, once a cycle, saves each removal a search of the open uploads.
func (m *machine) logEpoch(epoch uint64, linger byte, agesParents bool) {
	if epoch <= m.meta.epoch {
		return
	}
	m.meta.epoch = epoch
	parts := map[vault.BackupID][][]byte{}
	var ids []vault.BackupID
	for k := range rsm.ScanPrefix(m, retiredTable.key()) {
		id := vault.BackupID(k[prefixSize:])
		if parts[id] = append(parts[id], slices.Clone(k)); len(parts[id]) == 1 {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return
	}
	pinned := pinnedParents(m, func(*Upload) bool { return true })
	roots := pinnedParents(m, func(u *Upload) bool { return !agesParents || !u.Expected }) // as in UploadRoots
	for _, id := range ids {
		if roots[id] {
			continue
		}
		age := byte(0)
		if raw := m.Get(lingerTable.key().id(id)); raw != nil {
			age = raw[0]
		}
		if age < linger {
			m.Set(lingerTable.key().id(id), []byte{age + 1})
			continue
		}
		if pinned[id] {
			continue
		}
		m.Delete(lingerTable.key().id(id))
		for _, k := range parts[id] {
			m.Delete(k)
		}
	}
}

// Removals yields the encoded refsets of the backups that were lately erased or redacted, or else
// of those that expired. Each is valid only until the next.
func Removals(r rsm.Reader, erased bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for k, refs := range rsm.ScanPrefix(r, retiredTable.key()) {
			gone := GetTombstone(r, vault.BackupID(k[prefixSize:]))
			if expired := gone != nil && gone.Erasure == nil; expired != erased && !yield(refs) {
				return
			}
		}
	}
}

// unknownBackup stands, among the removed backups, for the erased ones whose refsets the cell has lost with its log.
var unknownBackup vault.BackupID

func unknownBackupKey() key { return retiredTable.key().id(unknownBackup).u32(0) }

func (m *machine) noteErasedRefsLacking() {
	m.Set(unknownBackupKey(), refset.Set{}.Encode())
	m.Delete(lingerTable.key().id(unknownBackup))
}

// LacksErasedRefs reports whether Removals leaves out some erased backup, which may have reached any slot.
func LacksErasedRefs(r rsm.Reader) bool { return r.Get(unknownBackupKey()) != nil }

// Unfinished returns the removals that this home has settled, and has yet to finish at both sites.
func Unfinished(r rsm.Reader) (ids []vault.BackupID) {
	for _, o := range Intents(r, math.MaxInt) {
		if o.Intent.Decided {
			ids = append(ids, o.ID)
		}
	}
	return ids
}

// UnfinishedErasures returns the erasures of a source's backups that this home has yet to finish, decided or not.
func UnfinishedErasures(r rsm.Reader, source string) (ids [][]byte) {
	for _, o := range Intents(r, math.MaxInt) {
		// One that an earlier release decided names no source, and so may be any source's.
		if o.Intent.Decided && GetTombstone(r, o.ID).GetErasure() != nil && (o.Intent.Source == source || o.Intent.Source == "") ||
			o.Intent.Action == Action_ERASE && liveBackup(r, o.ID).GetSource() == source {
			ids = append(ids, o.ID[:])
		}
	}
	return ids
}
