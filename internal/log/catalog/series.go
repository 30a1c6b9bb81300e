package catalog

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Every verdict on a backup rests on its predecessor: the last backup of its line before it, parked or not.
// This file has the one way to find that, in any Scope.
//
// A source's first tracked backup opens its series index, and notes the highest order that the source had then.
// Backups up to that order may have no row, and are searched one by one.

const seriesTable table = 'Z'

func seriesKey(source string, series uint32) key { return seriesTable.key().name(source).u32(series) }

// seriesOpening returns the order that a source's index noted as it opened, or nil. The table is only scanned, since a hash
// of all its keys would cost each new backup more than this costs the few that ask.
func seriesOpening(r rsm.Reader, source string) []byte {
	opened := seriesTable.key().name(source)
	for _, order := range r.Scan(opened, append(slices.Clip(opened), 0)) {
		return slices.Clone(order)
	}
	return nil
}

// LastIn returns the last backup in a scope, parked or not, or nil.
func LastIn(r rsm.Reader, s Scope) *Backup { return LastBefore(r, s, nil) }

// LastCommittedIn is LastIn without the parked backups.
func LastCommittedIn(r rsm.Reader, s Scope) *Backup {
	b := committedBefore(r, s, nil)
	if b != nil {
		b.Unconfirmed = GetIntent(r, b.ID()).unconfirms()
	}
	return b
}

// LastBefore returns a scope's last backup before another, or with nil its last of all.
func LastBefore(r rsm.Reader, s Scope, next *Backup) *Backup {
	committed := committedBefore(r, s, next)
	for k := range parkedRows(r, s.source) {
		parked := GetParked(r, idAtEnd(k))
		switch {
		case parked == nil || !s.has(parked):
		case next != nil && (parked.ID() == next.ID() || parked.cameAfter(next, parked.Created, 0)):
		case committed == nil || parked.cameAfter(committed, parked.Created, 0):
			return parked
		default:
			return committed
		}
	}
	return committed
}

// forerunner returns the backup before b in its line or, before the line's first, in its series. It may be nil.
func (b *Backup) forerunner(r rsm.Reader) *Backup {
	if last := LastBefore(r, b.Kin(), b); last != nil {
		return last
	}
	return LastBefore(r, b.Kin().AnyFilters(), b)
}

// committedBefore is LastBefore without the parked backups.
func committedBefore(r rsm.Reader, s Scope, next *Backup) *Backup {
	last := listedBefore(r, s, next)
	if last.GetImported() != 0 && next.GetImported() == 0 && s.line.Series != 0 {
		return last.orOwnBefore(r, s)
	}
	return last
}

// listedBefore does not prefer the cluster's own backups to imported ones.
func listedBefore(r rsm.Reader, s Scope, next *Backup) *Backup {
	limit := slices.Clone(headOf(r, s.source))
	if limit == nil {
		return nil
	}
	if next != nil && bytes.Compare(next.Position(), limit) <= 0 {
		limit = next.Position()
	} else if newest := liveBackup(r, idAtEnd(limit)); s.has(newest) {
		return newest
	}
	if s.isLine { // all of a line's backups are in the index
		if head := lineHead(r, s, limit); head != nil {
			return head
		}
		return s.firstOf(backward(r, seriesKey(s.source, s.line.Series), limit))
	}
	if unindexed := seriesOpening(r, s.source); unindexed != nil && s.line.Series != 0 {
		past := numberIn(unindexed) + 1
		if indexed := s.firstOf(backward(r, seriesKey(s.source, s.line.Series), limit)); indexed.GetOrder() >= past {
			return indexed
		}
		if past <= numberIn(limit) {
			limit = number(past)
		}
	}
	return s.firstOf(backward(r, sourceTable.key().name(s.source), limit))
}

func (s Scope) firstOf(backups iter.Seq[*Backup]) *Backup {
	for b := range backups {
		if s.has(b) {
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

// nextIn returns the backup after b in the series index that is in a scope, or nil.
func (b *Backup) nextIn(r rsm.Reader, s Scope) *Backup {
	from := append(b.positionAfter(seriesKey(b.Source, b.Series)), 0)
	for k := range r.Scan(from, rsm.PrefixEnd(seriesKey(b.Source, b.Series))) {
		if next := liveBackup(r, idAtEnd(k)); s.has(next) {
			return next
		}
	}
	return nil
}

// indexSeries comes after the backup is stored, and before it is listed.
func (m *machine) indexSeries(b *Backup) {
	if b.Object != nil || m.extendLine(b) {
		return
	}
	if head := headOf(m, b.Source); head == nil || seriesOpening(m, b.Source) == nil { // it goes with the source's last backup
		if !b.Tracked {
			return
		}
		m.Set(m.key(seriesTable).name(b.Source), number(numberIn(head)))
	}
	if b.standsInSeries() {
		m.Set(b.positionAfter(seriesKey(b.Source, b.Series)), present)
		m.reviewAround(b)
		m.indexLine(b)
	}
}

// unindexSeries comes after the backup has left the listings.
func (m *machine) unindexSeries(b *Backup) {
	if b.Object == nil {
		m.Delete(b.positionAfter(seriesKey(b.Source, b.Series)))
		m.unindexLine(b, b.Series)
		m.setMisjudged(b, false)
	}
	if headOf(m, b.Source) == nil {
		m.Delete(seriesTable.key().name(b.Source))
	}
}
