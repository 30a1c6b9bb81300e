package catalog

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// An imported backup brings its date along, from an archive or from another tool (R31). It is listed at that date, and
// is compared with nothing. Its ID derives from its origin's, so the records and tombstones of all its
// imports lie side by side, and no further table has to remember which of them were erased.

// recentImport is how long after its date an imported backup that knows no usual change still shows what is unusual.
const recentImport = 48 * time.Hour

// importsPassed is how many imported backups in a row may lie between two of the cluster's own that are compared.
const importsPassed = 1024

// isHistoryTo reports whether b is imported, and too old to say how much the next backup should have changed.
func (b *Backup) isHistoryTo(next *Backup) bool {
	gap := time.UnixMilli(next.Created).Sub(time.UnixMilli(b.Created))
	return b.Imported != 0 && (gap > policy.AlarmWindow || b.Churn == nil && gap > recentImport)
}

// orOwnBefore returns what stands for b, which is imported, as a predecessor. b may show an attack that raised no alarm,
// so the cluster's own last backup counts if it is recent enough.
func (b *Backup) orOwnBefore(r rsm.Reader, s Scope) *Backup {
	earlier := b
	for range importsPassed {
		switch earlier = listedBefore(r, s, earlier); {
		case earlier == nil || b.Created-earlier.Created > policy.AlarmWindow.Milliseconds():
			return b
		case earlier.Imported == 0:
			return earlier
		}
	}
	return b
}

// nextOwnIn is nextIn without the imported backups.
func (b *Backup) nextOwnIn(r rsm.Reader, s Scope) *Backup {
	next := b.nextIn(r, s)
	for passed := 0; next.GetImported() != 0 && passed < importsPassed; passed++ {
		next = next.nextIn(r, s)
	}
	return next
}

// incarnations yields the records and tombstones that this cell has of an origin.
func incarnations(r rsm.Reader, cell vault.CellID, origin vault.BackupID) iter.Seq2[vault.BackupID, *Backup] {
	return func(yield func(vault.BackupID, *Backup) bool) {
		for home := range vault.Site(vault.Sites) {
			first := origin.Again(cell, home, 0)
			for k, raw := range rsm.ScanPrefix(r, append(backupTable.key(), first[:vault.StampBytes]...)) {
				if id := idAtEnd(k); id.SameOrigin(origin) && !yield(id, decode[Backup](slices.Clone(raw))) {
					return
				}
			}
		}
	}
}

// barsImport reports whether a backup was erased or redacted, or awaits an officer's word on its removal.
func (t *Tombstone) barsImport() bool { return t.GetErasure() != nil || t.GetHeldBack() != nil }

// Incarnation returns what this cell has of an origin. Of several backups, the last copy stands for it.
func Incarnation(r rsm.Reader, cell vault.CellID, origin vault.BackupID) (live *Backup, erased []byte) {
	for id, b := range incarnations(r, cell, origin) {
		switch {
		case b.Gone == nil && (live == nil || b.Order > live.Order):
			live = GetBackup(r, id)
		case b.Gone.barsImport():
			erased = id[:]
		}
	}
	return live, erased
}

// Siblings returns the other backups of b's origin. There are some only if a damaged one has been imported again.
func (b *Backup) Siblings(r rsm.Reader) (others []*Backup) {
	for id, other := range incarnations(r, b.ID().Cell(), b.ID()) {
		if other.Gone == nil && id != b.ID() {
			others = append(others, other)
		}
	}
	return others
}

// ErrErasedHere refuses the import of a backup that this cluster has erased or redacted.
func ErrErasedHere(erased []byte) error {
	return vault.Errorf(vault.Locked, "this cluster has erased or redacted it, as backup %s", vault.BackupID(erased))
}

func (m *machine) checkOrigin(a *applicant) error {
	id := a.upload.ID()
	switch live, erased := Incarnation(m, id.Cell(), id); {
	case erased != nil:
		return ErrErasedHere(erased)
	case live != nil && (!a.commit.BesideDamaged || !live.Damaged):
		return vault.Errorf(vault.Failed, "it has been imported already, as backup %s", live.ID())
	case m.at.Site != 0 && Reserved(m, a.upload.Source): // the first site reserves the source, and so learns of earlier commits here
		return vault.Errorf(vault.Busy, "the other site may be importing the same backup of %q", a.upload.Source)
	}
	return checkRounds(m, a.commit.Backup.Holds...).Err()
}

// wayOfUpload tells how a record that has an upload of its own came about. b may be nil.
func (b *Backup) wayOfUpload() wayIn {
	switch {
	case b.GetImported() == 0:
		return byUpload
	case slices.ContainsFunc(b.Holds, isForArchive):
		return byImport
	}
	return byDating
}

// IsArchived reports whether an archive that has not been retired holds a copy of the backup.
func (b *Backup) IsArchived() bool { return slices.ContainsFunc(b.Holds, isForArchive) }

func isForArchive(hold *api.Hold) bool { return hold.Archive != "" }

// ageAtImport is how old the backup was when this cluster began to count its age.
func (b *Backup) ageAtImport() time.Duration {
	if b.Imported == 0 {
		return 0
	}
	return time.UnixMilli(b.Imported).Sub(time.UnixMilli(b.Created))
}

// age returns how old the backup is by the countdown.
func (b *Backup) age(r rsm.Reader, now *Moment) time.Duration {
	return Since(r, now, b.Made) + b.ageAtImport()
}

// Past returns what an archive keeps of a backup's record. lockLeft is the longer of the two sites' countdowns.
func (b *Backup) Past(r rsm.Reader, today int64, lockLeft time.Duration) *api.Past {
	p := &api.Past{
		Origin: b.Id, Created: b.Created, Source: b.Source, Order: b.Order, Holds: GetHolds(r).Of(b),
		LockedUntil: b.Lock.GetUntil(), KeepUntil: b.Keep.GetUntil(),
		OpenEnded: b.OpenEnded, Once: b.Once, Independent: b.Independent, Clashes: b.Clashes, Incomplete: b.Incomplete,
		Suspect: b.Suspect || isMisjudged(r, b.ID()), Doubtful: b.Doubtful, Hidden: b.Object.GetHidden(),
		Churn: b.Churn, Place: b.Place, Timing: b.Timing, Gaps: b.Gaps, Lacks: b.Lacks,
	}
	if lockLeft > 0 {
		p.LockEnds = today + lockLeft.Milliseconds() + 1
	}
	if left := b.Keep.left(r, Now(r)); left > 0 {
		p.KeepEnds = today + left.Milliseconds() + 1
	}
	if base := b.ShrunkFrom; base != nil {
		p.ShrunkFrom = &api.Backup{Id: base.Id, Created: base.Created, LogicalBytes: base.LogicalBytes}
	}
	return p
}

// Backdate gives a new record, which is dated today, the date of its past.
func (b *Backup) Backdate(p *api.Past) {
	b.Imported, b.Created = b.Created, min(p.Created, b.Created)
	b.Order = orderAt(b.Created)
	// An archive's order outranks the dates, which go back where its cluster's clocks were put right.
	if p.Archive != "" && p.Order != 0 && p.Order < orderAt(b.Imported+mostLeeway) {
		b.Order = p.Order
	}
	b.Timing, b.ShrunkFrom = nil, nil
	if b.Tracked {
		b.Place = &api.LinePlace{Began: b.Created}
	}
}

// Resume gives a backdated record all else that it had in the cluster that archived it. It has no holds on sources.
func (b *Backup) Resume(p *api.Past) {
	today := min(b.Imported, p.AskedAt) // so that neither's fast clock shortens a countdown
	b.Lock, b.Keep = periodFrom(today, p.LockedUntil, p.LockEnds), periodFrom(today, p.KeepUntil, p.KeepEnds)
	b.Holds, b.Timing = p.Holds, p.Timing
	b.OpenEnded, b.Once, b.Independent, b.Clashes = p.OpenEnded, p.Once, b.Independent || p.Independent, p.Clashes
	if base := p.ShrunkFrom; len(base.GetId()) == idSize {
		age := time.UnixMilli(b.Created).Sub(time.UnixMilli(base.Created)) + b.ageAtImport()
		b.ShrunkFrom = &Baseline{Id: base.Id, Created: base.Created, LogicalBytes: base.LogicalBytes, Counted: int64(age)}
	}
	if b.Object != nil {
		b.Object.Hidden = p.Hidden
		return
	}
	b.Churn, b.Suspect, b.Doubtful, b.Gaps, b.Lacks = p.Churn, p.Suspect, p.Doubtful, p.Gaps, p.Lacks
	if p.Place != nil {
		b.Place = p.Place
	}
}

// periodFrom returns what is left on a date of a period that has these two ends, or nil if there never was one.
func periodFrom(today, until, ends int64) *Period {
	if until == 0 {
		return nil
	}
	return &Period{Until: until, Length: int64(max(time.UnixMilli(max(until, ends)).Sub(time.UnixMilli(today)), 0))}
}

// LockLeftOf returns the rest of a past's lock, or nil if it has ended.
func LockLeftOf(p *api.Past, today int64) *api.Span {
	lock := periodFrom(min(today, p.AskedAt), p.LockedUntil, p.LockEnds)
	if lock.GetLength() == 0 {
		return nil
	}
	return &api.Span{Until: lock.Until, Nanos: lock.Length}
}

// Follows reports whether b is sure to be listed after a backup that is imported with a past.
func (b *Backup) Follows(p *api.Past) bool { return b.Order > max(p.Order, orderAt(p.Created)) }

// ImportEvent returns the audit entry for b's import.
func (b *Backup) ImportEvent(by *ImportedBy) *Event {
	created := time.UnixMilli(b.Created).UTC().Format(time.RFC3339Nano)
	event := &Event{Action: "taken", By: by.Name, Backup: b.Id, Source: b.Source, Detail: "dated " + created}
	if by.Archive != "" {
		event.Action, event.Detail = "import", fmt.Sprintf("%s, from archive %.64s", event.Detail, by.Archive)
	}
	return event
}

// auditImport logs that entry with the commit, so that no death of the importer comes between them.
func (m *machine) auditImport(b *Backup) {
	if b.ImportedBy == nil {
		return
	}
	event := b.ImportEvent(b.ImportedBy)
	event.Date, event.Request = b.Imported, append(number(uint64(b.Imported)), number(0)...) // no intent has that number
	m.auditDone(b.ID(), event)
}
