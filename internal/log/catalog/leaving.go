package catalog

import (
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A removal is cancelled if the twin loses its log before the home has heard the decision. So the twin goes on showing
// the backup, as unconfirmed, for as long as the removal is in doubt (R6). It keeps a row for that, which opens nothing.

// doubtRemoval keeps the row of a backup that this twin is removing. A redaction's copy takes its place in listings.
func (m *machine) doubtRemoval(b *Backup, in *Intent) {
	if m.version == plainVersion {
		m.doubt(b.ID(), removalInDoubt)
		return
	}
	row := b.shared()
	row.Id, row.Damaged, row.SealedManifest, row.Wraps, row.Charge = b.Id, b.Damaged, nil, nil, nil
	if len(in.OtherNames) > 0 && row.Object != nil {
		row.Object = row.Object.CloneVT()
		row.Object.OtherNames = in.OtherNames
	}
	m.doubt(b.ID(), encodeAfter(removalInDoubt, row))
	if in.Copy == nil {
		m.Set(row.leavingKey(), present)
	}
}

func (b *Backup) leavingKey() key { return b.positionAfter(leavingTable.key().name(b.Source)) }

// leavingRow returns the row in a doubt, or nil.
func leavingRow(doubt []byte) *Backup {
	if len(doubt) <= len(removalInDoubt) {
		return nil
	}
	return decode[Backup](doubt[len(removalInDoubt):])
}

// GetShown is GetBackup for listings. It also gives the row of a backup whose removal is in doubt.
func GetShown(r rsm.Reader, id vault.BackupID) *Backup {
	if b := GetBackup(r, id); b != nil {
		return b
	}
	row := leavingRow(doubtOf(r, id))
	if row != nil {
		row.Unconfirmed = true
	}
	return row
}

// Leaving reports whether b is only the row of a backup whose removal is in doubt.
func (b *Backup) Leaving() bool { return len(b.Wraps) == 0 }

// leaving returns the positions of a source's removals in doubt, or with no source of all, in order.
func leaving(r rsm.Reader, source string) (positions [][]byte) {
	prefix := leavingTable.key()
	if source != "" {
		prefix = prefix.name(source)
	}
	for k := range rsm.ScanPrefix(r, prefix) {
		positions = append(positions, slices.Clone(k[len(k)-positionSize:]))
	}
	slices.SortFunc(positions, slices.Compare)
	return positions
}

// Shown is Listed with the backups whose removals are in doubt.
func Shown(r rsm.Reader, source string, after []byte) iter.Seq[vault.BackupID] {
	return func(yield func(vault.BackupID) bool) {
		rest := slices.DeleteFunc(leaving(r, source), func(p []byte) bool { return slices.Compare(p, after) <= 0 })
		for position := range positions(r, source, after) {
			for ; len(rest) > 0 && slices.Compare(rest[0], position) < 0; rest = rest[1:] {
				if !yield(idAtEnd(rest[0])) {
					return
				}
			}
			if !yield(idAtEnd(position)) {
				return
			}
		}
		for _, position := range rest {
			if !yield(idAtEnd(position)) {
				return
			}
		}
	}
}

// NewestShown returns the last that Shown would yield, or nil.
func NewestShown(r rsm.Reader, source string) *Backup {
	var last []byte
	if source != "" {
		last = headOf(r, source)
	} else {
		for position := range positions(r, "", nil) {
			last = append(last[:0], position...)
		}
	}
	if last = slices.MaxFunc(append(leaving(r, source), last), slices.Compare); last == nil {
		return nil
	}
	return GetShown(r, idAtEnd(last))
}
