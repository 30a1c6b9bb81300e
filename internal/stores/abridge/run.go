package abridge

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// entry is what a summary keeps of a backup.
type entry struct {
	order, bytes uint64
	id           vault.BackupID
	locked       bool
}

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.order, b.order), slices.Compare(a.id[:], b.id[:]))
}

// totals count backups. Their bytes take two words, since a few sparse files can add up to more than one.
type totals struct{ backups, locked, bytes, carried uint64 }

func (e entry) totals() totals {
	t := totals{backups: 1, bytes: e.bytes}
	if e.locked {
		t.locked = 1
	}
	return t
}

func (t *totals) add(other totals) {
	bytes, carry := bits.Add64(t.bytes, other.bytes, 0)
	*t = totals{t.backups + other.backups, t.locked + other.locked, bytes, t.carried + other.carried + carry}
}

func (t *totals) take(other totals) {
	bytes, borrow := bits.Sub64(t.bytes, other.bytes, 0)
	*t = totals{t.backups - other.backups, t.locked - other.locked, bytes, t.carried - other.carried - borrow}
}

func (t totals) of(source string) *api.LeftOut {
	if t.carried > 0 {
		t.bytes = math.MaxUint64
	}
	return &api.LeftOut{Source: source, Backups: t.backups, Locked: t.locked, LogicalBytes: t.bytes}
}

// measures are all of which a report takes the greatest over a job's backups.
var measures = [...]func(*api.Backup) int64{
	func(b *api.Backup) int64 { return b.Created },
	func(b *api.Backup) int64 { return b.LockedUntil },
	func(b *api.Backup) int64 { return earliest(b.Created) },
	func(b *api.Backup) int64 { return earliest(b.Timing.GetSourceSince()) },
	func(b *api.Backup) int64 { return earliest(b.Place.GetBegan()) },
}

func earliest(date int64) int64 {
	if date == 0 {
		return math.MinInt64
	}
	return -date
}

// kind is equal for the backups that a report takes for runs of one job.
type kind struct {
	job string
	// line has all that tells one line from another.
	line string
	// empty is set for an object that saves nothing.
	empty bool
}

func kindOf(b *api.Backup) kind {
	k := kind{job: b.Job, empty: b.DeleteMarker || api.IsBucket(b.Source) && b.LogicalBytes == 0}
	if b.Independent || api.IsBucket(b.Source) {
		return k
	}
	line, filters := binary.BigEndian.AppendUint32(nil, b.Series), b.Omits
	if b.Line != nil {
		line, filters = append(append(line, 1+byte(len(b.Line.SeriesRest))), b.Line.SeriesRest...), b.Line.Filters
	} else {
		line = append(line, 0)
	}
	for _, tag := range filters {
		line = binary.BigEndian.AppendUint32(line, tag)
	}
	k.line = string(line)
	return k
}

// run sums up backups of one kind, and knows those that are to stand for the rest.
type run struct {
	totals
	first, last, beforeLast entry
	best                    [len(measures)]entry
	values                  [len(measures)]int64
}

func runOf(e entry, b *api.Backup) run {
	r := run{totals: e.totals(), first: e, last: e, beforeLast: e}
	for i, measure := range measures {
		r.best[i], r.values[i] = e, measure(b)
	}
	return r
}

// join takes in a run that has other backups.
func (r *run) join(other *run) {
	if r.backups == 0 {
		*r = *other
		return
	}
	r.add(other.totals)
	r.first = slices.MinFunc([]entry{r.first, other.first}, compareEntries)
	ends := []entry{r.beforeLast, r.last, other.beforeLast, other.last}
	slices.SortFunc(ends, compareEntries)
	ends = slices.Compact(ends)
	r.beforeLast, r.last = ends[len(ends)-2], ends[len(ends)-1]
	for i := range measures {
		// Of equals the last is kept, as a report does, and since that one is mostly listed anyway.
		if cmp.Or(cmp.Compare(other.values[i], r.values[i]), compareEntries(other.best[i], r.best[i])) > 0 {
			r.best[i], r.values[i] = other.best[i], other.values[i]
		}
	}
}

// split returns the backups to list, and the totals of the others.
func (r *run) split() (listed []entry, rest totals) {
	listed = append([]entry{r.first, r.beforeLast, r.last}, r.best[:]...)
	slices.SortFunc(listed, compareEntries)
	listed, rest = slices.Compact(listed), r.totals
	for _, e := range listed {
		rest.take(e.totals())
	}
	return listed, rest
}

func (r *run) overlaps(other *run) bool {
	return compareEntries(r.first, other.last) < 0 && compareEntries(other.first, r.last) < 0
}
