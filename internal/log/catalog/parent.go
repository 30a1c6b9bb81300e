package catalog

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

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
	for live = raw != nil; live && len(raw) > 0; {
		number, _, size := protowire.ConsumeField(raw)
		if size < 0 {
			mustDecode(protowire.ParseError(size))
		}
		value := raw[protowire.SizeTag(number):size]
		switch number {
		case sourceField:
			g.source, _ = protowire.ConsumeBytes(value)
		case filesField:
			g.files, _ = protowire.ConsumeVarint(value)
		case damagedField:
			g.damaged = true // false is not stored
		case goneField:
			live = false
		}
		raw = raw[size:]
	}
	return g, live
}

// reachesLoss reports whether a live backup has chunks that the site knows to be lost. A check marks it damaged only later.
func (m *machine) reachesLoss(id vault.BackupID) bool {
	return packdir.ListedLosses(m) > 0 && packdir.ReachesLoss(m, liveBackup(m, id).EncodedRefs(m)...)
}
