package catalog

import (
	"cmp"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// takeInLoneHolds shows the last guard what this site took alone, before it adopts the twin's tombstone. It returns the record to judge.
//
// A backup's lone holds move into its record. There the guard passes over those that the tombstone names as released,
// and the others come back with the backup if that is reinstated. A parked backup under a hold is filed, so that it can be held back.
func (m *machine) takeInLoneHolds(id vault.BackupID, mine *Backup, removal *Intent, theirs *Backup) *Backup {
	b := cmp.Or(mine, GetParked(m, id))
	if b == nil || b.Gone != nil || !theirs.removed() {
		return mine
	}
	if mine != nil { // it is about to be removed, and a backup with holds counts as unscheduled
		m.unschedule(mine)
	}
	for _, raw := range values(m, append(loneHoldTable.key(), inForce).id(id)) {
		h := decode[LoneHold](raw)
		// No tombstone names a hold from below level 3 that was released from a parked backup.
		if !b.hasHad(h.Hold) && (mine != nil || h.Hold.Distinct) {
			b.Holds = append(b.Holds, h.Hold)
		}
		h.State = LoneState_ENDED
		m.mergeHold(h)
	}
	if mine != nil || !m.protectedFrom(b, removal, theirs.Gone) {
		return mine
	}
	b.Keep, b.Lock = NewPeriod(b.Created, b.Parking.Keep), NewPeriod(b.Created, b.Parking.Lock)
	m.add(id, b, b.EncodedRefs(m))
	m.dropParked(id, nil)
	filed := storedBackup(m, id)
	m.unschedule(filed)
	filed.Holds = b.Holds
	return filed
}
