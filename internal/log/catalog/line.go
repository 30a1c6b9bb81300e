package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A line is a source's backups of the same paths and filters. From level 4 on, a row has the position of its last
// committed backup. A line that has no row, as after an upgrade or the erasure of that backup, is found in the series index.

const lineTable table = 'C'

// lineDigestSize is how many bytes stand for a line's filters in its key.
const lineDigestSize = 16

// linesWalked is how many of a source's newest backups are looked at for lines that have no row.
const linesWalked = 256

// HasLine reports whether the backup is of a line. One that is independent is of none, and a record below level 3 does not say.
func (b *Backup) HasLine() bool { return b.Tracked && b.Series != 0 && !b.Independent }

// Line returns the backup's line, if it has one.
func (b *Backup) Line() policy.Line {
	return policy.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.Filters}
}

func (b *Backup) listedLine() *api.Line {
	if !b.HasLine() {
		return nil
	}
	return &api.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.Filters}
}

// lineKey leaves out the rest of the series' tag, which older records lack.
func lineKey(r rsm.Reader, source string, line policy.Line) key {
	digest := noFilters
	if len(line.Filters) > 0 {
		var filters key
		for _, tag := range slices.Compact(slices.Sorted(slices.Values(line.Filters))) {
			filters = filters.u32(tag)
		}
		digest = sha256.Sum256(filters)
	}
	return append(keyFor(r, lineTable).name(source).u32(line.Series), digest[:lineDigestSize]...)
}

var noFilters = sha256.Sum256(nil)

// lineHead returns the backup that a line's row names, if it lies before a position. It may be nil.
func lineHead(r rsm.Reader, s Scope, before []byte) *Backup {
	position := r.Get(lineKey(r, s.source, s.line))
	if position == nil || bytes.Compare(position, before) >= 0 {
		return nil
	}
	if b := liveBackup(r, idAtEnd(position)); b != nil && s.has(b) {
		return b
	}
	return nil
}

// extendLine indexes the usual backup, and reports whether b is that: its source's newest, which was compared with the one
// that its line's row names. Nothing is misjudged then, so no replica need read another record.
func (m *machine) extendLine(b *Backup) bool {
	if b.Place == nil || !b.HasLine() || b.Replaces != nil || b.Placing != nil || b.Adopted() {
		return false
	}
	row := lineKey(m, b.Source, b.Line())
	if last := m.Get(row); last == nil || numberIn(last) != b.ComparedWith {
		return false
	}
	if b.Order <= m.meta.order && b.Order <= numberIn(headOf(m, b.Source)) {
		return false
	}
	indexed := b.positionAfter(m.key(seriesTable).name(b.Source).u32(b.Series))
	m.Set(indexed, present)
	m.Set(row, indexed[len(indexed)-positionSize:])
	return true
}

// indexLine is for a backup that is in the series index. Only a record of level 4 starts a row.
func (m *machine) indexLine(b *Backup) {
	if !b.HasLine() {
		return
	}
	row := lineKey(m, b.Source, b.Line())
	if head := m.Get(row); head != nil {
		if bytes.Compare(b.Position(), head) > 0 {
			m.Set(row, b.Position())
		}
		return
	}
	sharesRow := OfLine(b.Source, policy.Line{Series: b.Series, Filters: b.Filters})
	if b.Place != nil && (b.Order > numberIn(headOf(m, b.Source)) || b.nextIn(m, sharesRow) == nil) {
		m.Set(row, b.Position())
	}
}

func (m *machine) unindexLine(b *Backup, series uint32) {
	row := lineKey(m, b.Source, policy.Line{Series: series, Filters: b.Filters})
	if bytes.Equal(m.Get(row), b.Position()) {
		m.Delete(row)
	}
}

// NextPlace returns the place of the backup that follows b in its line. Below level 4 no record notes when
// its line began, so the first backup that is left then counts.
func (b *Backup) NextPlace(r rsm.Reader) *api.LinePlace {
	next := &api.LinePlace{Began: b.Place.GetBegan(), Previous: b.Created, Overlaps: b.Place.GetOverlaps()}
	if b.Place == nil {
		start := &Backup{Source: b.Source, Series: b.Series}
		next.Began = min(cmp.Or(start.nextIn(r, b.Kin()), b).Created, b.Created)
	}
	return next
}

// Continue gives a new backup the place that its line has reached in another cell. That may be nil.
func (b *Backup) Continue(place *api.LinePlace) {
	if b.Place != nil && place != nil {
		b.Place.Began, b.Place.Previous, b.Place.Overlaps = place.Began, place.Previous, place.Overlaps
	}
}

// RecentLines returns the last backup of each of a source's lines that has run within policy.AlarmWindow, the newest first.
// It returns no more than most. With next set, only the backups before that one count. A series below level 3 counts as one line.
func RecentLines(r rsm.Reader, source string, next *Backup, most int) (heads []*Backup) {
	limit := bytes.Repeat([]byte{0xff}, positionSize)
	if next != nil {
		limit = next.Position()
	}
	var found []*Backup
	for k := range parkedRows(r, source) {
		if b := GetParked(r, idAtEnd(k)); b != nil && next == nil {
			found = append(found, b)
		}
	}
	found = slices.Concat(found, rowsBefore(r, source, limit, most), newestBefore(r, source, limit))
	slices.SortStableFunc(found, func(a, b *Backup) int { return cmp.Compare(b.Order, a.Order) })
	for _, b := range found {
		isKnown := slices.ContainsFunc(heads, func(head *Backup) bool { return head.Kin().has(b) || head.Series == b.Series && !b.Tracked })
		if len(heads) < most && b.standsInSeries() && !isKnown && b.isRecent(r) {
			heads = append(heads, b)
		}
	}
	return heads
}

// RecentUntracked returns a source's recent backups whose records do not say what they leave out, the newest first.
// With next set, only those before that one count.
func RecentUntracked(r rsm.Reader, source string, next *Backup) []*Backup {
	limit := bytes.Repeat([]byte{0xff}, positionSize)
	if next != nil {
		limit = next.Position()
	}
	return slices.DeleteFunc(newestBefore(r, source, limit), func(b *Backup) bool { return b.Tracked || !b.standsInSeries() })
}

func (b *Backup) isRecent(r rsm.Reader) bool { return b.age(r, Now(r)) <= policy.AlarmWindow }

// rowsBefore returns the newest few of the backups that a source's rows name.
func rowsBefore(r rsm.Reader, source string, limit []byte, most int) (heads []*Backup) {
	var positions [][]byte
	for _, position := range rsm.ScanPrefix(r, lineTable.key().name(source)) {
		if bytes.Compare(position, limit) < 0 {
			positions = append(positions, slices.Clone(position))
		}
	}
	slices.SortFunc(positions, bytes.Compare)
	for _, position := range positions[max(len(positions)-most, 0):] {
		if b := liveBackup(r, idAtEnd(position)); b != nil {
			heads = append(heads, b)
		}
	}
	return heads
}

// newestBefore returns up to linesWalked of a source's recent backups.
func newestBefore(r rsm.Reader, source string, limit []byte) (newest []*Backup) {
	head := headOf(r, source)
	if head == nil {
		return nil
	}
	if bytes.Compare(head, limit) < 0 {
		limit = append(slices.Clone(head), 0)
	}
	for b := range backward(r, sourceTable.key().name(source), limit) {
		if len(newest) == linesWalked || !b.isRecent(r) {
			break
		}
		newest = append(newest, b)
	}
	return newest
}
