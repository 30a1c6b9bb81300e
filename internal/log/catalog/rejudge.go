package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A backup is misjudged if its marks do not come from a comparison with its predecessor. That one could not be read, or
// was committed at the same time, or was parked at the other site. Each site notes this as it files either backup.
// Policies then spare the predecessor, and the backup's home compares the two and has both sites log a MARK.

const misjudgedTable table = 'v'

// reorderEvent says that a source's backups have changed in a way that its newest one does not show.
var reorderEvent = []byte{'r'}

// Reorders reports whether an event may mean that a backup was filed before another, is misjudged, or has new marks.
func Reorders(event []byte) bool { return len(event) == 0 || bytes.Equal(event, reorderEvent) }

func isMisjudged(r rsm.Reader, id vault.BackupID) bool {
	return r.Get(keyFor(r, misjudgedTable).id(id)) != nil
}

func (m *machine) setMisjudged(b *Backup, misjudged bool) {
	switch {
	case !b.GetTracked() || b.Imported != 0:
	case misjudged:
		m.Set(misjudgedTable.key().id(b.ID()), present)
		m.at.Emit(reorderEvent)
	case isMisjudged(m, b.ID()):
		m.Delete(misjudgedTable.key().id(b.ID()))
	}
}

// review notes whether a backup is misjudged.
func (m *machine) review(b *Backup) {
	last := committedBefore(m, b.reviewedIn(), b)
	m.setMisjudged(b, last != nil && b.misses(last))
}

// reviewAround is for a backup that is being filed.
func (m *machine) reviewAround(b *Backup) {
	if b.Imported != 0 { // it has its marks, and changes no other's
		return
	}
	if original := b.Original(m); original != nil {
		m.setMisjudged(b, isMisjudged(m, original.ID()))
		return
	}
	m.review(b)
	if b.Order > numberIn(headOf(m, b.Source)) {
		return
	}
	series := OfSeries(b.Source, b.Series)
	switch next := b.nextOwnIn(m, series); {
	case next == nil:
		return
	case next.Place == nil:
		m.reviewNext(b, next, series)
	case next.Place.Previous == 0 && b.Placing != nil: // a line's first backup may have a better donor now
		m.setMisjudged(next, true)
	}
	if next := b.nextOwnIn(m, b.Kin()); b.HasLine() && next.GetPlace() != nil {
		m.reviewNext(b, next, b.Kin())
	}
}

// reviewNext is for the backup that follows b in a scope.
func (m *machine) reviewNext(b, next *Backup, s Scope) {
	m.setMisjudged(next, next.misses(b))
	if next.misses(b) {
		m.setMisjudged(b.nextAsFull(m, s, next), true)
	}
}

// misses reports whether b has yet to be compared with its predecessor.
func (b *Backup) misses(last *Backup) bool {
	if b.Adopted() && last.Adopted() { // those between them may have expired, or be yet to come
		return b.ComparedWith < last.firstOrder()
	}
	return b.ComparedWith != last.firstOrder()
}

// Misjudged returns the IDs of a home's misjudged backups, from after one, up to a limit.
func Misjudged(r rsm.Reader, home vault.Site, after vault.BackupID, limit int) (ids []vault.BackupID) {
	for k := range r.Scan(append(misjudgedTable.key().id(after), 0), rsm.PrefixEnd(misjudgedTable.key())) {
		if id := idAtEnd(k); id.Home() == home {
			ids = append(ids, id)
		}
		if len(ids) == limit {
			break
		}
	}
	return ids
}

// ToCompare returns a misjudged backup that can be compared now, or nil. It cannot if it is too late for an alarm,
// or if its predecessor has gone or is still parked.
func ToCompare(r rsm.Reader, id vault.BackupID) *Backup {
	b := GetBackup(r, id)
	if b == nil || !isMisjudged(r, id) || !b.isRecent(r) {
		return nil
	}
	last, isFirst := LastBefore(r, b.reviewedIn(), b), b.Place != nil && b.Place.Previous == 0
	if last == nil && !isFirst || last.GetParking() != nil {
		return nil
	}
	return b
}

// ToMark returns the intent that gives a misjudged backup the outcome of a new comparison.
func (c Comparison) ToMark(r rsm.Reader, b *Backup) *Intent {
	marks := b.shared()
	c.Mark(marks)
	marks.Rejudged, marks.ShrunkFrom = b.Rejudged+1, nil
	marks.Gaps, marks.Lacks = unionOf(b.Gaps, c.Gaps), unionOf(b.Lacks, c.Lacks)
	if b.Churn.GetUnusual() && !c.mayWithdraw() {
		marks.Churn = b.Churn
		if marks.Place != nil {
			marks.Place.ComparedWith = b.Place.ComparedWith
		}
	}
	if c.Last != nil && len(c.Donors) == 0 {
		c.Covered = slices.Concat([]*Backup{c.Last}, c.Covered)
	}
	if b.Replaces == nil {
		marks.ShrunkFrom = c.Shrinkage(r, b)
	}
	in := &Intent{Action: Action_MARK, Marks: new(Backup)}
	in.Marks.copyMarks(marks)
	return in
}

// mayWithdraw reports whether the comparison can show an alarm to be false. A donor, or a flawed predecessor alone,
// may lack the very files that were replaced.
func (c Comparison) mayWithdraw() bool {
	if c.Last == nil || len(c.Donors) > 0 {
		return false
	}
	return len(c.Fuller) > 0 || !c.Last.Incomplete && c.Last.ShrunkFrom == nil && !c.Suspect
}

func unionOf(some, others []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, others))))
}

func (b *Backup) copyMarks(from *Backup) {
	b.Churn, b.ShrunkFrom, b.ComparedWith = from.Churn, from.ShrunkFrom, from.ComparedWith
	b.Rejudged, b.Suspect, b.Gaps, b.Lacks = from.Rejudged, from.Suspect, from.Gaps, from.Lacks
	b.Place, b.Doubtful = from.Place, from.Doubtful
}

// takeMarks gives a backup later marks than its own, and ends no protection. The caller stores it.
func (m *machine) takeMarks(b, marks *Backup) {
	if marks.Rejudged <= b.Rejudged {
		return
	}
	var was Backup
	was.copyMarks(b)
	b.copyMarks(marks)
	b.ShrunkFrom = cmp.Or(was.ShrunkFrom, b.ShrunkFrom)
	b.Suspect = b.Suspect || was.Suspect || was.Churn.GetUnusual() && !b.Churn.GetUnusual()
	b.Doubtful = b.Doubtful || was.Doubtful
	m.review(b)
	m.at.Emit(reorderEvent)
	// The next backup carries on this one's usual change, alarm, baseline and gaps, and when its line began.
	if was.carried() == b.carried() && was.ShrunkFrom == b.ShrunkFrom {
		return
	}
	next := b.nextOwnIn(m, b.reviewedIn())
	m.setMisjudged(next, true)
	m.setMisjudged(b.nextAsFull(m, b.reviewedIn(), next), true)
	if next := b.nextOwnIn(m, b.Kin()); next.GetPlace() != nil { // b may be from below level 4
		m.setMisjudged(next, true)
	}
}

func (b *Backup) carried() [5]int64 {
	c := b.Churn
	return [...]int64{int64(c.GetUsualBytes()), int64(c.GetUsualFiles()), c.GetAlarmed(), int64(len(b.Gaps) + len(b.Lacks)), b.Place.GetBegan()}
}

// markSuspects tells the policies which of a source's backups may be bad although no mark says so.
func markSuspects(r rsm.Reader, backups []*Backup, facts []policy.Backup) {
	bySeries := map[uint32][]*Backup{}
	for i, b := range backups {
		if !b.standsInSeries() {
			continue
		}
		earlier, s := bySeries[b.Series], b.reviewedIn()
		facts[i].Suspect = b.Place != nil && (b.Suspect || isMisjudged(r, b.ID()))
		for _, last := range slices.Backward(earlier) {
			if s.has(last) {
				facts[i].Suspect = b.isSuspect(r, last)
				break
			}
		}
		bySeries[b.Series] = append(earlier, b)
	}
}

func (b *Backup) isSuspect(r rsm.Reader, last *Backup) bool {
	switch {
	case b.Churn == nil || b.Suspect:
		return true
	case last.ShrunkFrom != nil && b.ShrunkFrom != nil && policy.UnderHalf(b.LogicalBytes, last.LogicalBytes):
		return true // both have the mark, so it does not tell them apart
	case b.Tracked:
		return isMisjudged(r, b.ID())
	default: // release 0.6.0 compared no backup with a parked one
		return last.Unparked >= b.Created
	}
}
