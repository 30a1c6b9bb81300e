package catalog

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The last guard for locks (R13). Whatever has gone wrong elsewhere, a site destroys no backup whose lock, by its own
// record, is later than the one that the removal was judged against and has not passed. It files the tombstone, so that
// it serves nothing, but keeps the record in it, with the key and the refs. Only dates count: countdowns are stale on old disks.

// holdBack keeps a backup that is being removed, if its lock outlasts the date up to which the removal has cleared it,
// or if the home of an earlier release has removed it by itself.
func (m *machine) holdBack(b *Backup, refs [][]byte, removal *Intent, gone *Tombstone) {
	if len(removal.Passed) == 0 || (b.Lock == nil || b.Lock.Until <= slices.Min(removal.Passed)) && !m.neverAccepted(b, removal) {
		return
	}
	m.fileRoot(b, refs)
	m.Set(heldBackTable.key().id(b.ID()), present)
	gone.HeldBack = b
}

// cleared returns the date up to which locks do not stand in the way of the twin's tombstone.
// One from a release up to 0.4.0 names no lock, but no calendar is before a lock that had lawfully ended.
func (m *machine) cleared(c *Adopt) int64 {
	return max(c.Backup.Gone.LockJudged, c.Backup.Gone.Erasure.GetDate(), c.Date, int64(m.meta.date))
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

// refile undoes a removal that was held back, and returns the backup, or nil if there is none.
func (m *machine) refile(id vault.BackupID) *Backup {
	b := GetTombstone(m, id).GetHeldBack().CloneVT()
	if b != nil {
		m.forgetRemoval(id)
		m.Delete(heldBackTable.key().id(id))
		m.file(id, b, m.unfileRoot(b))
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
