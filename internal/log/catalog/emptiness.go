package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

// checkNotEmptied holds a tracked backup against its series, and any other against its upload's parent (R17).
func (m *machine) checkNotEmptied(a *applicant) error {
	b, source := a.commit.Backup, a.upload.Source
	switch {
	case !b.Tracked:
		return a.upload.CheckEmpty(b.Files, a.commit.AllowEmpty)
	case b.Files > 0 || a.commit.AllowEmpty:
		return nil
	}
	files := PrecedentIn(m, source, b.Series).GetFiles()
	if last := LastInSeries(m, source, b.Series); files == 0 && last != nil {
		if own, next := LastOfJob(m, last, FullerThan(m, last, b.Filters, false), b.Filters); own != nil && next.Files == 0 {
			files = own.Files
		}
	}
	if files > 0 {
		return turnedEmpty(source, files)
	}
	return nil
}

// LastOfJob returns the latest of the backups that are fuller than last to have just some filters, and the one that
// followed it. If a folder is empty in that one, its patterns may be the cause, so nobody need have accepted a loss.
func LastOfJob(r rsm.Reader, last *Backup, fuller []*Backup, filters []uint32) (own, next *Backup) {
	at := slices.IndexFunc(fuller, func(b *Backup) bool { return slices.Equal(b.Filters, filters) })
	if at < 0 {
		return nil, nil
	}
	for b := last; b != nil && b.ID() != fuller[at].ID(); b = LastBefore(r, b.Source, b.Series, b) {
		next = b
	}
	return fuller[at], next
}
