package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A parked backup takes three requests. An officer may admit one that waits. It may be erased, by the steps of R5:
// the twin has no record of it, so it judges by its holds alone, and files a tombstone that no commit can pass.
// And a hold may be released from one that is stuck. Each site ends its own row, and refuses an erasure until it has.

// Stuck reports whether the backup is parked, and may never be committed.
func (b *Backup) Stuck() bool { return b.GetParking() != nil && (b.AwaitsOfficer() || b.Damaged) }

// changeable returns the record that a request is judged by, or nil.
func changeable(r rsm.Reader, id vault.BackupID) *Backup {
	if b := liveBackup(r, id); b != nil {
		return b
	}
	return GetParked(r, id)
}

func checkParked(r rsm.Reader, now *Moment, b *Backup, in *Intent) *Refusal {
	switch {
	case in.Action == Action_ADMIT && b.AwaitsOfficer():
		return nil
	case in.Action == Action_ADMIT:
		return Refused(vault.Failed, "backup %s is not waiting for an officer", b.ID())
	case in.Action == Action_RELEASE && b.Stuck():
		if len(ReleasedBy(r, b, in)) == 0 {
			return Refused(vault.NotFound, "backup %s has no hold named %q", b.ID(), in.Hold.Name)
		}
		return nil
	case in.Action != Action_ERASE || in.Redacts:
		return Refused(vault.Unavailable, "backup %s is parked: that can be done once it is committed", b.ID())
	case NewPeriod(b.Created, b.Parking.Lock) != nil && !b.Stuck():
		return Refused(vault.Locked, "backup %s is parked, and has asked for a lock", b.ID())
	}
	return checkRemoval(r, now, b, in)
}

// intendParked takes a request that has passed the check.
func (m *machine) intendParked(b *Backup, in *Intent) {
	if in.Action == Action_ERASE {
		in.Parked, in.Source, in.Ends = true, b.Source, b.Released
		m.putIntent(b.ID(), in)
		return
	}
	if in.Action == Action_RELEASE {
		for _, h := range EndedByRelease(m, b.ID(), in) {
			m.mergeHold(h)
			if h.Hold.Distinct { // nodes keep copies of it, and the row is at this site only
				m.noteReleases(b, h.Digest())
				m.putParked(b)
			}
		}
		m.conclude(b, in, nil)
		return
	}
	b.Parking.Clearance = Clearance_ADMITTED
	m.putParked(b)
	m.changeTotals(func(t *AloneTotals) { t.AwaitingOfficer-- })
	m.conclude(b, in, nil)
}

// EndedByRelease returns the lone holds on a backup that an intent releases, as they are once they have ended.
func EndedByRelease(r rsm.Reader, id vault.BackupID, in *Intent) (holds []*LoneHold) {
	for _, raw := range values(r, append(loneHoldTable.key(), inForce).id(id)) {
		if h := decode[LoneHold](raw); in.releases(h.Hold) {
			h.State = LoneState_ENDED
			holds = append(holds, h)
		}
	}
	return holds
}

// decideParked keeps a refusal under the intent's name, so that a late copy gets the same answer.
func (m *machine) decideParked(id vault.BackupID, c *Decide) (*Refusal, error) {
	in, verdict := c.Intent, verdictKey(id, number(c.Name))
	if !in.wellFormed() || in.Action != Action_ERASE {
		return nil, malformed("decision")
	}
	if earlier := decode[Verdict](m.Get(verdict)); earlier != nil {
		return earlier.Refusal, nil
	}
	switch FateOf(m, id) {
	case Live:
		return nil, vault.Errorf(vault.Unavailable, "the other site has committed backup %s", id)
	case Removed:
		return nil, nil
	default:
	}
	b := &Backup{Id: id[:], Source: in.Source}
	refusal := checkRemoval(m, m.meta.now(), b, in)
	if c.Cancel {
		refusal = cancelled()
	}
	if refusal != nil {
		m.Set(verdict, encode(&Verdict{Ended: true, Refusal: refusal}))
		return refusal, nil
	}
	m.auditDone(id, changeEvent(b, in, nil))
	if pins := Pinned(m, id); pins != nil {
		m.retire(id, pins.Checkpoints)
	}
	m.closeUpload(id, GetUpload(m, id))
	m.eraseParked(id, in, nil)
	m.doubt(id, removalInDoubt)
	return nil, nil
}

// settleParked follows the deletion of the intent.
func (m *machine) settleParked(id vault.BackupID, in *Intent, refusal *Refusal) {
	b := GetParked(m, id)
	if b == nil || refusal.GetCancelled() {
		return
	}
	m.conclude(b, in, refusal)
	if refusal != nil {
		return
	}
	m.eraseParked(id, in, b.Wraps[m.at.Site])
	m.dropParked(id, nil)
	in.Decided = true
	m.putIntent(id, in)
}

// eraseParked files the tombstone, which closes the backup's secrets (R14). The twin has no wrap.
func (m *machine) eraseParked(id vault.BackupID, in *Intent, wrap *Wrap) {
	gone := &Tombstone{Shred: &Wrap{Secret: wrap.GetSecret(), Nodes: wrap.GetNodes()}, Erasure: in.erasure(), Released: in.Ends}
	m.dropLeftovers(in.Source)
	m.putBackup(id, &Backup{Sequence: in.Sequence, Gone: gone})
	m.meta.removed++
	m.at.Emit(id[:])
	m.at.Emit(timerEvent)
}
