package catalog

import (
	"cmp"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// PrecedentIn returns what a scope's next backup is compared with, or nil if this cell has none of the source's backups, parked or not.
// A line's first backup has no baseline, and is held to be empty by its series' last or else by its source's.
func PrecedentIn(r rsm.Reader, s Scope) *Precedent {
	newest := LastIn(r, OfSource(s.source))
	if newest == nil {
		return nil
	}
	p := &Precedent{Order: newest.Order}
	p.SourceSince = min(cmp.Or(newest.Timing.GetSourceSince(), newest.Created), newest.Created)
	inSeries := newest
	if !s.AnyFilters().has(newest) {
		inSeries = LastIn(r, s.AnyFilters())
		p.SeriesBefore = inSeries.GetCreated()
	}
	own := inSeries
	if own != nil && (!s.has(own) || own.Imported != 0) {
		own = LastIn(r, s)
	}
	last := cmp.Or(own, inSeries, newest)
	p.Files, p.LogicalBytes = last.Files, last.LogicalBytes
	if last.Files == 0 && !last.Tracked { // its record does not say whether it was another job's, which left everything out
		p.Files = newest.Files
	}
	switch {
	case own != nil:
		p.Baseline = baselineAfter(r, own, s)
	case last.Series == 0: // its record does not say what it saved, so policies let any series continue it
		p.Baseline = baselineAfter(r, last, OfSource(s.source))
	}
	return p
}

// baselineAfter returns the size that a scope's backup after last is compared with.
func baselineAfter(r rsm.Reader, last *Backup, s Scope) *Baseline {
	baseline := last.ShrunkFrom
	if baseline == nil {
		return last.asBaseline(r)
	}
	id := vault.BackupID(baseline.Id)
	switch base := cmp.Or(storedBackup(r, id), GetParked(r, id)); {
	case base == nil: // it is in another cell
		baseline.Counted += int64(Since(r, Now(r), last.Made))
		return baseline
	case base.Gone != nil:
		return lastUnshrunk(r, last, s)
	case s.line.Series != 0 && !last.shouldHoldAllOf(base):
		return last.asBaseline(r)
	default:
		return base.asBaseline(r)
	}
}

// shouldHoldAllOf is for a backup that has shrunk from another. Below level 4 that may have been another job's.
func (b *Backup) shouldHoldAllOf(base *Backup) bool {
	if b.Place != nil {
		return base.Series != 0
	}
	return base.Series == b.Series && base.LeavesOutAll(b.Filters)
}

// LeavesOutAll reports whether the backup has all of some filters. A record below level 3 does not say, and is taken to.
func (b *Backup) LeavesOutAll(filters policy.Omissions) bool {
	return !b.Tracked || filters.Within(b.Filters)
}

func (b *Backup) asBaseline(r rsm.Reader) *Baseline {
	return &Baseline{Id: b.Id, Created: b.Created, LogicalBytes: b.LogicalBytes, Counted: int64(b.age(r, Now(r)))}
}

// lastUnshrunk falls back on the largest of a scope whose backups have all shrunk, as its first may have from another's.
func lastUnshrunk(r rsm.Reader, last *Backup, s Scope) *Baseline {
	largest := last
	for b := last; b != nil; b = LastBefore(r, s, b) {
		if b.ShrunkFrom == nil {
			return b.asBaseline(r)
		}
		if b.LogicalBytes > largest.LogicalBytes {
			largest = b
		}
	}
	return largest.asBaseline(r)
}

// Empty reports whether a backup holds nothing: no files or, for a stream, no bytes.
func (b *Backup) Empty(stream bool) bool { return b.Files == 0 || stream && b.LogicalBytes == 0 }

// Judge refuses a new backup whose source has turned empty, unless that is allowed, and marks one
// that has shrunk (R17). b needs its source, date, files and size. p may be nil.
func (p *Precedent) Judge(b *Backup, stream, allowEmpty bool) error {
	switch {
	case allowEmpty || !b.Empty(stream):
	case b.Files == 0 && p.GetFiles() > 0:
		return turnedEmpty(b.Source, p.Files)
	case p.GetLogicalBytes() > 0:
		return vault.Errorf(vault.Failed, "the stream is empty, and the last backup of source %q has %d bytes: did its producer fail? If it is right, use --allow-empty",
			b.Source, p.LogicalBytes)
	}
	if base := p.GetBaseline(); b.hasShrunkFrom(base) {
		b.ShrunkFrom = base
	}
	return nil
}

func (b *Backup) hasShrunkFrom(base *Baseline) bool {
	recent := b.Created-base.GetCreated() <= policy.ShrinkWindow.Milliseconds() || base.GetCounted() <= int64(policy.ShrinkWindow) // R13
	return recent && policy.UnderHalf(b.LogicalBytes, base.GetLogicalBytes())
}

func turnedEmpty(source string, files uint64) error {
	return vault.Errorf(vault.Failed, "source %q has no files now, and its last backup has %d: if that is right, use --allow-empty", source, files)
}
