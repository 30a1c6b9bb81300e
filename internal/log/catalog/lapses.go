package catalog

import (
	"iter"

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
	if headOf(m, b.Source) != nil {
		return
	}
	ended := storedBackup(m, b.ID()).CloneVT()
	ended.Gone.Lapse = &Lapse{Source: b.Source, Created: b.Created}
	m.putBackup(b.ID(), ended)
	m.fileLapse(ended.Gone.Lapse)
}

// fileLapse takes nil too.
func (m *machine) fileLapse(l *Lapse) {
	if l != nil {
		k := lapseTable.key().name(l.Source)
		m.Set(k, number(uint64(max(l.Created, int64(numberIn(m.Get(k)))))))
	}
}
