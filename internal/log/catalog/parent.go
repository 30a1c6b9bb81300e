package catalog

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// chooseParent is the home's part of R3. It takes the last backup in the line of the one that lineOf names, or else the source's.
// So the node that proposes says which line, and the log says which backup.
func (m *machine) chooseParent(u *Upload, none bool, lineOf []byte) {
	head := headOf(m, u.Source)
	if head == nil {
		return
	}
	id := idAtEnd(head)
	if !bytes.Equal(id[:], lineOf) {
		if s, found := m.kinOf(u.Source, lineOf); found {
			if last := committedBefore(m, s, nil); last != nil {
				id = last.ID()
			}
		}
	}
	var usable bool
	if u.ParentFiles, usable = m.parent(id, u.Source); usable && !none {
		u.Parent = m.bytesOf(id)
	}
}

// chooseParkedParent lets an upload that begins alone build on a parked backup, if that is the last.
func (m *machine) chooseParkedParent(u *Upload, none bool, lineOf []byte) {
	var b *Backup
	if s, found := m.kinOf(u.Source, lineOf); found {
		b = LastIn(m, s)
	} else {
		b = NewestReadable(m, u.Source)
	}
	if b.GetParking() == nil {
		return
	}
	u.Parent, u.ParentFiles = nil, b.Files
	lost := packdir.ListedLosses(m) > 0 && packdir.ReachesLoss(m, b.EncodedRefs(m)...)
	if !none && !b.Damaged && !lost && GetIntent(m, b.ID()) == nil {
		u.Parent = b.Id
	}
}

// kinOf returns the Kin of a backup, if there is one with that ID and it is of that source and of a series.
func (m *machine) kinOf(source string, id []byte) (_ Scope, found bool) {
	if len(id) != idSize {
		return Scope{}, false
	}
	b := GetReadable(m, vault.BackupID(id))
	if b.GetSource() != source || !b.standsInSeries() {
		return Scope{}, false
	}
	return b.Kin(), true
}

// parent returns how many files a live backup has, and whether the source's next may build on it (R3).
func (m *machine) parent(id vault.BackupID, source string) (files uint64, usable bool) {
	b, live := glanceAt(m.Get(keyFor(m, backupTable).id(id)))
	if !live {
		return 0, false
	}
	unconfirmed := id.Home() == m.at.Site && GetIntent(m, id).unconfirms() // only the home has intents
	return b.files, string(b.source) == source && !b.damaged && !unconfirmed && !m.reachesLoss(id)
}

// glance is what the choice of a parent needs of a Backup. Every replica makes that choice for every new backup.
type glance struct {
	source  []byte
	files   uint64
	damaged bool
}

// glanceAt reads a stored Backup without decoding the rest of it. A tombstone is not live.
func glanceAt(raw []byte) (g glance, live bool) {
	const sourceField, filesField, damagedField, goneField = 2, 6, 18, 22
	for number, value := range fieldsOf(raw) {
		switch number {
		case sourceField:
			g.source, _ = protowire.ConsumeBytes(value)
		case filesField:
			g.files, _ = protowire.ConsumeVarint(value)
		case damagedField:
			g.damaged = true // false is not stored
		case goneField:
			return g, false
		}
	}
	return g, raw != nil
}

// reachesLoss reports whether a live backup has chunks that the site knows to be lost. A check marks it damaged only later.
func (m *machine) reachesLoss(id vault.BackupID) bool {
	return packdir.ListedLosses(m) > 0 && packdir.ReachesLoss(m, liveBackup(m, id).EncodedRefs(m)...)
}
