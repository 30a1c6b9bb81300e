package catalog

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// The numbers of the fields of Backup that a glance reads.
const backupSource, backupFiles, backupWraps, backupDamaged, backupGone = 2, 6, 9, 18, 22

// glance is what the busiest readers need of a stored Backup. It borrows the record and allocates nothing.
type glance struct {
	live, damaged bool
	source        []byte
	files         uint64
	wraps         [vault.Sites][]byte
}

func glanceAt(raw []byte) glance {
	g, wraps := glance{live: raw != nil}, 0
	for len(raw) > 0 {
		var f field
		f, raw = nextField(raw)
		switch f.number {
		case backupSource:
			g.source = f.bytes
		case backupFiles:
			g.files = f.value
		case backupDamaged:
			g.damaged = f.value != 0
		case backupGone:
			g.live = false
		case backupWraps:
			g.wraps[wraps], wraps = f.bytes, wraps+1 // no command stores more
		}
	}
	return g
}

type field struct {
	number protowire.Number
	bytes  []byte // of one that has a length
	value  uint64 // of a varint
}

func nextField(raw []byte) (f field, rest []byte) {
	number, kind, size := protowire.ConsumeTag(raw)
	if f.number = number; size > 0 {
		switch raw = raw[size:]; kind {
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(raw)
		case protowire.VarintType:
			f.value, size = protowire.ConsumeVarint(raw)
		default:
			size = protowire.ConsumeFieldValue(number, kind, raw)
		}
	}
	if size < 0 {
		mustDecode(protowire.ParseError(size))
	}
	return f, raw[size:]
}

// parent returns how many files a live backup has, and whether the source's next may build on it (R3).
func (m *machine) parent(id vault.BackupID, source string) (files uint64, usable bool) {
	g := glanceAt(m.Get(m.key(backupTable).id(id)))
	if !g.live {
		return 0, false
	}
	unconfirmed := id.Home() == m.at.Site && GetIntent(m, id).unconfirms() // only the home has intents
	return g.files, string(g.source) == source && !g.damaged && !unconfirmed && !m.reachesLoss(id)
}

// reachesLoss reports whether a live backup has chunks that the site knows to be lost. A check marks it damaged only later.
func (m *machine) reachesLoss(id vault.BackupID) bool {
	return packdir.ListedLosses(m) > 0 && packdir.ReachesLoss(m, liveBackup(m, id).EncodedRefs(m)...)
}

// Wraps yields each backup's wrap at a site, in the order of their IDs. Each is valid only until the next.
func Wraps(r kv.Reader, s vault.Site) iter.Seq2[vault.BackupID, *Wrap] {
	return func(yield func(vault.BackupID, *Wrap) bool) {
		wrap := new(Wrap)
		for k, raw := range kv.ScanPrefix(r, backupTable.key()) {
			g := glanceAt(raw)
			if !g.live {
				continue
			}
			*wrap = Wrap{Nodes: wrap.Nodes[:0]}
			if mustDecode(wrap.UnmarshalVTUnsafe(g.wraps[s])); !yield(idAtEnd(k), wrap) {
				return
			}
		}
	}
}
