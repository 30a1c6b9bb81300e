package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// seriesLookBack is how many of a source's backups are read in search of a series' last one.
const seriesLookBack = 1024

// PrecedentOf returns what a source's next backup is compared with, or nil if this cell has none of its backups.
// It reads a few keys. Only if the newest had shrunk, and its baseline has gone, does it search.
func PrecedentOf(r rsm.Reader, source string) *Precedent { return PrecedentIn(r, source, 0) }

// PrecedentIn is PrecedentOf for a backup of a series. Its baseline is that series' own, if it has a recent backup.
func PrecedentIn(r rsm.Reader, source string, series uint32) *Precedent {
	head := headOf(r, source)
	if head == nil {
		return nil
	}
	newest := liveBackup(r, idAtEnd(head))
	p := &Precedent{Order: newest.Order, Files: newest.Files, LogicalBytes: newest.LogicalBytes}
	p.SourceSince = min(cmp.Or(newest.Timing.GetSourceSince(), newest.Created), newest.Created)
	if last := lastInSeries(r, newest, series); last != nil {
		p.Baseline = baselineAfter(r, last, series)
	} else {
		p.Baseline = baselineAfter(r, newest, 0)
	}
	return p
}

// lastInSeries returns nil for series 0, and for one that has no backup among the source's latest.
func lastInSeries(r rsm.Reader, newest *Backup, series uint32) *Backup {
	if series == 0 {
		return nil
	}
	if newest.Series == series {
		return newest
	}
	read := 0
	for b := range backwardFrom(r, newest) {
		if b.Series == series {
			return b
		}
		read++
		if read == seriesLookBack {
			break
		}
	}
	return nil
}

// backwardFrom yields a backup and then its source's earlier ones, the latest first.
// The store scans only forward, so it takes ever longer stretches of time.
func backwardFrom(r rsm.Reader, newest *Backup) iter.Seq[*Backup] {
	return func(yield func(*Backup) bool) {
		prefix := slices.Clip(sourceTable.key().name(newest.Source))
		for end, stretch := newest.Order+1, uint64(time.Hour.Microseconds()); end > 0; stretch *= 4 {
			start := end - min(end, stretch)
			var ids []vault.BackupID
			for k := range r.Scan(prefix.u64(start), prefix.u64(end)) {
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

// baselineAfter returns what the backup that follows last is compared with. Series 0 stands for the whole source.
func baselineAfter(r rsm.Reader, last *Backup, series uint32) *Baseline {
	baseline := last.ShrunkFrom
	if baseline == nil {
		return last.asBaseline(r)
	}
	switch base := storedBackup(r, vault.BackupID(baseline.Id)); {
	case base == nil: // it is in another cell
		baseline.Counted += int64(Since(r, Now(r), last.Made))
		return baseline
	case base.Gone != nil:
		return lastUnshrunk(r, last, series)
	case !base.mayBeIn(series): // last was the first of its series, and so was compared with another
		return last.asBaseline(r)
	default:
		return base.asBaseline(r)
	}
}

func (b *Backup) mayBeIn(series uint32) bool {
	return series == 0 || b.Series == 0 || b.Series == series
}

func (b *Backup) asBaseline(r rsm.Reader) *Baseline {
	return &Baseline{Id: b.Id, Created: b.Created, LogicalBytes: b.LogicalBytes, Counted: int64(Since(r, Now(r), b.Made))}
}

func lastUnshrunk(r rsm.Reader, last *Backup, series uint32) *Baseline {
	for b := range backwardFrom(r, last) {
		if b.ShrunkFrom == nil && b.mayBeIn(series) {
			return b.asBaseline(r)
		}
	}
	return nil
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
	base := p.GetBaseline()
	recent := b.Created-base.GetCreated() <= policy.ShrinkWindow.Milliseconds() || base.GetCounted() <= int64(policy.ShrinkWindow) // R13
	if recent && b.LogicalBytes < (base.GetLogicalBytes()+1)/2 {
		b.ShrunkFrom = base
	}
	return nil
}

func turnedEmpty(source string, files uint64) error {
	return vault.Errorf(vault.Failed, "source %q has no files now, and its last backup has %d: if that is right, use --allow-empty", source, files)
}
