package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A policy expires a backup only if later ones replace it: see policy/witness.go. From level 5 on, the expiry names
// those witnesses, and each site checks that they are still there (R17).

// addEvidence completes a backup's facts with what decides whether it can be a witness.
func (b *Backup) addEvidence(r rsm.Reader, fact *policy.Backup) {
	fact.Job, fact.JobUnknown = b.Job, !b.Identified || b.ReadSeries != 0
	fact.Asked = time.UnixMilli(b.ID().AskedAt())
	fact.Bytes, fact.Unweighed = b.LogicalBytes, b.Imported != 0 && b.Churn == nil
	fact.Redacted = b.Replaces != nil
	fact.Emptied = b.Files == 0 && (fact.Redacted || b.Imported != 0) // an archive does not say which were redacted
	switch {
	case !b.HasLine() || !b.standsInSeries() || !b.Identified || b.Imported != 0:
		fact.Link = policy.Unlinked
	case b.Churn == nil || isMisjudged(r, b.ID()):
		fact.Link = policy.Broken
	default:
		fact.Link = policy.Compared
	}
}

func (o *Order) setWitnesses(backups []*Backup, found policy.Witnesses) {
	o.Unproven = !found.Proven
	for _, place := range found.Places {
		o.Witnesses = append(o.Witnesses, backups[place])
	}
}

// NameWitnesses has the sites refuse an expiry if one of some backups has gone or is damaged. It needs level 5.
func (in *Intent) NameWitnesses(witnesses []*Backup) {
	for _, witness := range witnesses {
		in.Witnesses = append(in.Witnesses, witness.Id...)
	}
}

// AreSound reports whether some backups are all listed, undamaged and without a retention of their own.
func AreSound(r rsm.Reader, witnesses []*Backup) bool {
	var in Intent
	in.NameWitnesses(witnesses)
	return in.hasSoundWitnesses(r)
}

func (in *Intent) hasSoundWitnesses(r rsm.Reader) bool {
	for id := range idsIn(in.Witnesses) {
		if witness := GetBackup(r, id); witness == nil || witness.Damaged || witness.Unconfirmed || witness.ownRetention() {
			return false
		}
	}
	return true
}

// isWitnessed reports whether what an expiry's plan relied on still holds. Below level 5 the intent does not say what that is.
func isWitnessed(r rsm.Reader, b *Backup, in *Intent) bool {
	if len(in.Witnesses) == 0 {
		return superseded(r, b)
	}
	return in.hasSoundWitnesses(r)
}
