package catalog

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Every verdict on a backup rests on its predecessor: the last backup of its series before it, parked or not.
// This file has the one way to find that. Series 0 stands for the whole source.
//
// A source's first tracked backup opens its series index, and notes the highest order that the source had then.
// Backups up to that order may have no row, and are searched one by one.

const seriesTable table = 'Z'

func seriesKey(source string, series uint32) key { return seriesTable.key().name(source).u32(series) }

// standsIn reports whether the next backup of a series may be compared with b. A redaction may have left nothing to compare.
func (b *Backup) standsIn(series uint32) bool {
	return series == 0 || b.Series == series && !b.Independent && (b.Replaces == nil || b.Files > 0)
}

func (b *Backup) standsInSeries() bool { return b.Series != 0 && b.standsIn(b.Series) }

// LastInSeries returns the predecessor of a series' next backup, or nil.
func LastInSeries(r rsm.Reader, source string, series uint32) *Backup {
	return LastBefore(r, source, series, nil)
}

// LastBefore returns a series' last backup before another, or with nil its last of all.
func LastBefore(r rsm.Reader, source string, series uint32, next *Backup) *Backup {
	committed := committedBefore(r, source, series, next)
	for k := range parkedRows(r, source) {
		parked := GetParked(r, idAtEnd(k))
		switch {
		case parked == nil || !parked.standsIn(series):
		case next != nil && (parked.ID() == next.ID() || parked.cameAfter(next, parked.Created, 0)):
		case committed == nil || parked.cameAfter(committed, parked.Created, 0):
			return parked
		default:
			return committed
		}
	}
	return committed
}

// committedBefore is LastBefore without the parked backups.
func committedBefore(r rsm.Reader, source string, series uint32, next *Backup) *Backup {
	limit := slices.Clone(headOf(r, source))
	if limit == nil {
		return nil
	}
	if next != nil && bytes.Compare(next.Position(), limit) <= 0 {
		limit = next.Position()
	} else if newest := liveBackup(r, idAtEnd(limit)); newest.standsIn(series) {
		return newest
	}
	var indexed *Backup
	if unindexed := r.Get(seriesTable.key().name(source)); unindexed != nil && series != 0 {
		past := numberIn(unindexed) + 1
		for indexed = range backward(r, seriesKey(source, series), limit) {
			break
		}
		if indexed.GetOrder() >= past {
			return indexed
		}
		if past <= numberIn(limit) {
			limit = number(past)
		}
	}
	for b := range backward(r, sourceTable.key().name(source), limit) {
		if b.standsIn(series) {
			return b
		}
	}
	return nil
}

// backward yields the backups whose positions follow a prefix and are below a limit, the latest first.
// The store scans only forward, so it takes ever longer stretches of time.
func backward(r rsm.Reader, prefix key, limit []byte) iter.Seq[*Backup] {
	return func(yield func(*Backup) bool) {
		prefix, end := slices.Clip(prefix), limit
		for stretch := uint64(time.Second.Microseconds()); numberIn(end) > 0; stretch *= 32 {
			start := number(numberIn(end) - min(numberIn(end), stretch))
			var ids []vault.BackupID
			for k := range r.Scan(slices.Concat(prefix, start), slices.Concat(prefix, end)) {
				ids = append(ids, idAtEnd(k))
			}
			for _, id := range slices.Backward(ids) {
				if !yield(liveBackup(r, id)) {
					return
				}
			}
			end = start
		}
	}
}

// nextInSeries returns the backup after b in the series index, or nil.
func (b *Backup) nextInSeries(r rsm.Reader) *Backup {
	from := append(b.positionAfter(seriesKey(b.Source, b.Series)), 0)
	for k := range r.Scan(from, rsm.PrefixEnd(seriesKey(b.Source, b.Series))) {
		return liveBackup(r, idAtEnd(k))
	}
	return nil
}

// indexSeries comes after the backup is stored, and before it is listed.
func (m *machine) indexSeries(b *Backup) {
	if b.Object != nil {
		return
	}
	if opened := m.key(seriesTable).name(b.Source); m.Get(opened) == nil {
		if !b.Tracked {
			return
		}
		m.Set(opened, number(numberIn(headOf(m, b.Source))))
	}
	if b.standsInSeries() {
		m.Set(b.positionAfter(seriesKey(b.Source, b.Series)), present)
		m.reviewAround(b)
	}
}

// unindexSeries comes after the backup has left the listings.
func (m *machine) unindexSeries(b *Backup) {
	opened := seriesTable.key().name(b.Source)
	if m.Get(opened) == nil {
		return
	}
	m.Delete(b.positionAfter(seriesKey(b.Source, b.Series)))
	m.setMisjudged(b, false)
	if headOf(m, b.Source) == nil {
		m.Delete(opened)
	}
}
