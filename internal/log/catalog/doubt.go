package catalog

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Two sites cannot change at one instant, so one must list a new backup in doubt (R6). That is the twin, which logs it second:
// the home withholds its undecided commit, the twin lists it as unconfirmed, the home lists it as committed, and tells the twin.
// So all that is listed is in both logs, and what one site calls committed the other lists too.

// What the twin has decided, and the home may not have heard. A removal's row follows its byte.
var (
	commitInDoubt  = []byte{'c'}
	removalInDoubt = []byte{'r'}
)

func doubtOf(r rsm.Reader, id vault.BackupID) []byte { return r.Get(keyFor(r, doubtTable).id(id)) }

// InDoubt reports whether this twin has yet to hear that the home has settled a backup's commit or its removal.
func InDoubt(r rsm.Reader, id vault.BackupID) bool { return doubtOf(r, id) != nil }

// Doubts returns up to limit IDs that are in doubt, end to end.
func Doubts(r rsm.Reader, limit int) (ids []byte) {
	for k := range rsm.ScanPrefix(r, doubtTable.key()) {
		if ids = append(ids, k[prefixSize:]...); len(ids) == limit*idSize {
			break
		}
	}
	return ids
}

// Withheld reports whether a backup's commit is undecided at its home, which knows of no trace of it at the twin.
// That holds only for a cell that has compared itself with its twin: on old disks, it may have been acknowledged.
func Withheld(r rsm.Reader, id vault.BackupID) bool {
	in := GetIntent(r, id)
	return in.GetAction() == Action_COMMIT && !in.AtTwin
}

// SettledAmong returns the home's word on those of some IDs, end to end, whose commits or removals it has settled.
func SettledAmong(r rsm.Reader, ids []byte) *Settled {
	settled := new(Settled)
	for id := range idsIn(ids[:len(ids)/idSize*idSize]) {
		switch b, pending := settledRecord(r, id); {
		case b.removed():
			settled.Removed = append(settled.Removed, id[:]...)
		case b != nil && b.Gone == nil && pending == nil:
			settled.Committed = append(settled.Committed, id[:]...)
		}
	}
	return settled
}

// WasFiled reports whether an ID is a backup here, or has been one. An upload that was ended without a commit is not.
func WasFiled(r rsm.Reader, id vault.BackupID) bool {
	b := storedBackup(r, id)
	return b != nil && (b.Gone == nil || b.removed())
}

// AtBothSites reports whether this log knows that both sites have filed a backup.
func AtBothSites(r rsm.Reader, id vault.BackupID) bool {
	return GetIntent(r, id).GetAction() != Action_COMMIT && WasFiled(r, id)
}

// ToTell returns the command that ends the twin's doubts, or nil if the word is empty.
func (s *Settled) ToTell() *Command {
	if len(s.Committed)+len(s.Removed) == 0 {
		return nil
	}
	return &Command{Id: make([]byte, idSize), Op: &Command_Adopt{Adopt: &Adopt{Settled: s}}}
}

func (m *machine) doubt(id vault.BackupID, kind []byte) {
	m.Set(m.key(doubtTable).id(id), kind)
	m.at.Emit(workEvent)
}

func (m *machine) endDoubt(id vault.BackupID) {
	doubt := doubtOf(m, id)
	if row := leavingRow(doubt); row != nil {
		m.Delete(row.leavingKey())
	}
	if doubt != nil {
		m.Delete(m.key(doubtTable).id(id))
	}
}

// doubtChange follows the twin's decision on a change, which shows that the home has settled all before it.
func (m *machine) doubtChange(b *Backup, in *Intent, refusal *Refusal) {
	if m.endDoubt(b.ID()); refusal != nil || !in.Action.removes() {
		return
	}
	if m.doubtRemoval(b, in); in.Copy != nil {
		m.doubt(vault.BackupID(in.Replacement), commitInDoubt)
	}
}

func (m *machine) hearSettled(s *Settled) error {
	if len(s.Committed)%idSize+len(s.Removed)%idSize != 0 {
		return malformed("settled")
	}
	m.confirmCommits(s.Committed)
	for id := range idsIn(s.Removed) {
		m.used = 0
		m.endDoubt(id)
	}
	return nil
}

func (m *machine) confirmCommits(ids []byte) {
	for id := range idsIn(ids) {
		if m.used = 0; bytes.Equal(doubtOf(m, id), commitInDoubt) { // the word may be older than a removal
			m.endDoubt(id)
		}
	}
}
