package catalog

import (
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A source whose last backup has expired is still expected to back up. The tombstone names it, and so tells a cell that copies its twin.

const lapseTable table = 'E'

// Lapses yields the sources after a name that have been left without a backup by an expiry. They may have some again.
func Lapses(r rsm.Reader, after string) iter.Seq[*Lapse] {
	return func(yield func(*Lapse) bool) {
		for k, created := range r.Scan(append(lapseTable.key().name(after), 0), rsm.PrefixEnd(lapseTable.key())) {
			if !yield(&Lapse{Source: string(k[prefixSize : len(k)-1]), Created: int64(numberIn(created))}) {
				return
			}
		}
	}
}

// noteExpiry follows the removal of a backup that has expired.
func (m *machine) noteExpiry(b *Backup) {
	if m.version > plainVersion && headOf(m, b.Source) == nil {
		m.fileLapse(b.ID(), &Lapse{Source: b.Source, Created: b.Created})
	}
}

// fileLapse takes nil too. Only one tombstone of a source's names it, so that this does not grow with its backups.
func (m *machine) fileLapse(id vault.BackupID, l *Lapse) {
	if l == nil {
		return
	}
	k := lapseTable.key().name(l.Source)
	if earlier := m.Get(k); earlier != nil {
		named, created := idAtEnd(earlier), int64(numberIn(earlier))
		if created > l.Created {
			m.setLapse(id, nil)
			return
		}
		m.setLapse(named, nil)
	}
	m.setLapse(id, l)
	m.Set(k, append(number(uint64(l.Created)), id[:]...))
}

func (m *machine) setLapse(id vault.BackupID, l *Lapse) {
	if ended := storedBackup(m, id).CloneVT(); ended.GetGone() != nil {
		ended.Gone.Lapse = l
		m.putBackup(id, ended)
	}
}
