package catalog

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The last guard for locks and holds (R13). Whatever has gone wrong elsewhere, a site destroys no backup that its own
// record protects, unless the removal shows that the protection had ended. It files the tombstone, so that it serves
// nothing, but keeps the record in it, with the key and the refs. The backup is then "held back" until it is reinstated.
//
// For example, both sites go back to images from before a hold, and the backup expires. West then gets its own disks
// again, and copies east's tombstone. That names no release of the hold, so west holds the backup back.

// keptReleases is how many released holds a record names. Past that, old disks hold a lawful removal back.
const keptReleases = 4 * MaxHolds

// holdBack keeps the record of a backup that has just been removed in its tombstone, and its refs among the roots.
func (m *machine) holdBack(b *Backup, refs [][]byte, gone *Tombstone) {
	m.fileRoot(b, refs)
	m.Set(heldBackTable.key().id(b.ID()), present)
	gone.HeldBack = b
}

// protectedFrom reports whether this site's record has a lock, a hold or a keep that a removal was not judged against,
// or the home of an earlier release has removed the backup by itself. copied is the twin's tombstone, if the
// removal comes from there. Of a lock only the date counts, since countdowns are stale on old disks.
func (m *machine) protectedFrom(b *Backup, removal *Intent, copied *Tombstone) bool {
	switch {
	case len(removal.Passed) == 0:
		return false
	case b.Lock != nil && b.Lock.Until > slices.Min(removal.Passed), m.neverAccepted(b, removal):
		return true
	case removal.AtLeast && b.keptPast(max(slices.Min(removal.Passed), copied.GetKeepJudged())):
		return true
	case copied == nil || m.version <= locksOnlyVersion:
		return false
	}
	// A cell takes up its twin's holds on sources before its records. So one that was released is gone by now,
	// and one that was placed after a lawful removal is among the late.
	onSources := GetSourceHolds(m)
	return anyBut(b.Holds, copied.Released) || anyBut(onSources.On(b.Source), onSources.GetLate()) || heldAlone(m, b)
}

// anyBut reports whether there is a hold whose digest is not among these.
func anyBut(holds []*api.Hold, digests []uint64) bool {
	return slices.ContainsFunc(holds, func(hold *api.Hold) bool { return !slices.Contains(digests, holdDigest(hold)) })
}

// noteReleases adds to the holds that a record names as released.
func (m *machine) noteReleases(b *Backup, digests ...uint64) {
	if m.version <= locksOnlyVersion {
		return
	}
	for _, digest := range digests {
		if !slices.Contains(b.Released, digest) {
			b.Released = append(b.Released, digest)
		}
	}
	b.Released = b.Released[max(len(b.Released)-keptReleases, 0):]
}

// Kept returns the record of a backup whose key this site must keep: one that is live, held back or parked. Otherwise it is nil.
func Kept(r rsm.Reader, id vault.BackupID) *Backup {
	if b := storedBackup(r, id); b != nil {
		return b.kept()
	}
	return ParkedRecord(r, id)
}

func (b *Backup) kept() *Backup {
	if b.GetGone() != nil {
		return b.Gone.HeldBack
	}
	return b
}

// putKept stores a record that Kept has returned.
func (m *machine) putKept(id vault.BackupID, b *Backup) {
	if b.Parking != nil {
		m.putParked(b)
		return
	}
	if ended := storedBackup(m, id); ended.Gone != nil {
		ended.Gone.HeldBack = b
		b = ended
	}
	m.putBackup(id, b)
}

// cleared returns the date up to which locks do not stand in the way of the twin's tombstone.
// One from a release up to 0.4.0 names no lock, but no calendar is before a lock that had lawfully ended.
// Dates may come from fast clocks, though, so they end no lock or keep that is later than the one named and still counts down.
func (m *machine) cleared(mine *Backup, c *Adopt) int64 {
	gone := c.Backup.Gone
	runsPast := func(p *Period, judged int64) bool { return p.GetUntil() > judged && p.left(m, m.meta.now()) > 0 }
	if c.GuardsKeeps && mine.GetHistory() != nil &&
		(runsPast(mine.Lock, gone.LockJudged) || gone.Erasure == nil && gone.KeepJudged > 0 && runsPast(mine.Keep, gone.KeepJudged)) {
		return gone.LockJudged
	}
	return max(gone.LockJudged, gone.Erasure.GetDate(), c.Date, int64(m.meta.date))
}

// HeldBack yields the IDs of the backups whose removals this site has held back.
func HeldBack(r rsm.Reader) iter.Seq[vault.BackupID] {
	return func(yield func(vault.BackupID) bool) {
		for k := range rsm.ScanPrefix(r, heldBackTable.key()) {
			if !yield(idAtEnd(k)) {
				return
			}
		}
	}
}

const heldBackAction = "held-back"

// HeldBackEvent returns the audit entry by which a site tells that it holds a backup back.
func HeldBackEvent(b *Backup) *Event {
	return &Event{Action: heldBackAction, By: "guard", Backup: b.Id, Source: b.Source, Detail: fmt.Sprint("removal ", b.Reinstated+1)}
}

// HeldBackAt returns the IDs that the twin's trail says it holds back, and that this site has not taken up again. It reads all of that trail.
func HeldBackAt(r rsm.Reader, twin vault.Site) (ids [][]byte) {
	for entry := range Trail(r, twin, 0) {
		if !bytes.Contains(entry, []byte(heldBackAction)) {
			continue
		}
		if event := decode[Event](slices.Clone(entry)); event.Action == heldBackAction && len(event.Backup) == idSize {
			own := storedBackup(r, vault.BackupID(event.Backup))
			if own.GetGone() != nil && own.Gone.HeldBack == nil && event.Detail == HeldBackEvent(own).Detail {
				ids = append(ids, event.Backup)
			}
		}
	}
	return ids
}

// RemovedNoSoonerThan returns the date of a held-back backup's removal or, if that is not on record, of the backup itself.
// For an expiry it reads all of the home's trail.
func RemovedNoSoonerThan(r rsm.Reader, b *Backup) int64 {
	if erasure := GetTombstone(r, b.ID()).GetErasure(); erasure != nil {
		return erasure.Date
	}
	for entry := range Trail(r, b.ID().Home(), 0) {
		if !bytes.Contains(entry, b.Id) {
			continue
		}
		if event := decode[Event](entry); event.Action == "expire" && bytes.Equal(event.Backup, b.Id) {
			return event.Date
		}
	}
	return b.Created
}

// ToReinstate returns the command that makes a backup which this site has held back live again. The twin must then adopt it.
func ToReinstate(id vault.BackupID, by, reason string, date int64) *Command {
	event := &Event{Date: date, Action: "reinstate", By: by, Backup: id[:], Detail: reason}
	return &Command{Id: id[:], Op: &Command_Adopt{Adopt: &Adopt{Reinstate: event}}}
}

func (m *machine) reinstate(id vault.BackupID, event *Event) {
	if b := m.refile(id); b != nil {
		event.Source = b.Source
		m.record(event)
		m.countReinstated(id, b.Reinstated, b.Reinstated+1)
	}
}

// returnEvent follows a backup that was copied from the twin, reinstated or imported.
var returnEvent = []byte{'<'}

// MayHaveReturned reports whether an event may mean such a backup, which is listed among earlier ones. A snapshot's event is nil.
func MayHaveReturned(event []byte) bool { return event == nil || bytes.Equal(event, returnEvent) }

// refile undoes a removal that was held back, and returns the backup, or nil if there is none.
func (m *machine) refile(id vault.BackupID) *Backup {
	b := GetTombstone(m, id).GetHeldBack().CloneVT()
	if b != nil {
		m.forgetRemoval(id)
		m.Delete(heldBackTable.key().id(id))
		m.file(id, b, m.unfileRoot(b))
		m.at.Emit(returnEvent)
	}
	return b
}

// countReinstated raises a record's count. Each removal that was undone still counts as one, as the high-water marks have it.
func (m *machine) countReinstated(id vault.BackupID, from, to uint32) {
	if to > 0 {
		b := storedBackup(m, id)
		b.Reinstated, m.meta.removed = to, m.meta.removed+uint64(to-from)
		m.putBackup(id, b)
	}
}
