package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Policies keep a full-sized backup for 30 days because a shrunk one follows it. If that one is erased, or its own
// retention ends, no record would show the loss. So the full-sized one is first marked as suspect, which raises no alarm,
// shows in no listing, and has policies keep it for as long (R17).

// BaselinesToMark returns the backups that a shrunk one protects, and that have no mark of their own yet.
func (b *Backup) BaselinesToMark(r rsm.Reader) (unmarked []*Backup) {
	if b == nil || b.Independent || b.Series == 0 {
		return nil
	}
	bases := []*Backup{b.halvedOtherLine(r)}
	if b.ShrunkFrom != nil {
		bases = append(bases, Successor(r, vault.BackupID(b.ShrunkFrom.Id)), b.lastFullSized(r))
	}
	for _, base := range bases {
		isKnown := func(other *Backup) bool { return other.ID() == base.ID() }
		if base.GetTracked() && !base.Suspect && base.age(r, Now(r)) <= policy.ShrinkWindow && !slices.ContainsFunc(unmarked, isKnown) {
			unmarked = append(unmarked, base)
		}
	}
	return unmarked
}

// halvedOtherLine returns the series' backup just before b, if that is of a line which b could replace, and over twice its size.
// b has no mark for that, since it was weighed only within its own line.
func (b *Backup) halvedOtherLine(r rsm.Reader) *Backup {
	last := committedBefore(r, b.Kin().AnyFilters(), b)
	if last == nil || last.Job != b.Job || last.Line().Same(b.Line()) || !last.LeavesOutAll(b.Filters) {
		return nil
	}
	if !policy.UnderHalf(b.LogicalBytes, last.LogicalBytes) {
		return nil
	}
	return last
}

// lastFullSized returns the last backup of b's job before it that has not shrunk, and that is the policies' to keep. It may be nil.
func (b *Backup) lastFullSized(r rsm.Reader) *Backup {
	earlier := b
	for range mostPassed {
		earlier = committedBefore(r, b.Kin(), earlier)
		if earlier == nil || earlier.ShrunkFrom == nil && !earlier.ownRetention() && earlier.Job == b.Job {
			return earlier
		}
	}
	return nil
}

// ToSpare returns the intent that marks the backup as suspect, and leaves its other marks as they are.
func (b *Backup) ToSpare(r rsm.Reader) *Intent {
	in := &Intent{Action: Action_MARK, Marks: new(Backup)}
	in.Marks.copyMarks(b)
	in.Marks.Suspect, in.Marks.Rejudged = true, b.Rejudged+1
	// A mark has its backup reviewed. Its predecessor may have expired, and a comparison with an older one could raise a false alarm.
	if last := committedBefore(r, b.reviewedIn(), b); last != nil && !isMisjudged(r, b.ID()) {
		in.Marks.ComparedWith = last.firstOrder()
	}
	return in
}
