package catalog

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// PrecedentOf returns what a source's next backup is compared with, or nil if this cell has none of its backups.
// It reads a few keys. Only if the newest had shrunk, and its baseline has gone, does it search.
func PrecedentOf(r rsm.Reader, source string) *Precedent {
	head := headOf(r, source)
	if head == nil {
		return nil
	}
	newest := liveBackup(r, idAtEnd(head))
	p := &Precedent{Order: newest.Order, Files: newest.Files, LogicalBytes: newest.LogicalBytes, Baseline: newest.ShrunkFrom}
	p.SourceSince = min(cmp.Or(newest.Timing.GetSourceSince(), newest.Created), newest.Created)
	if p.Baseline == nil {
		p.Baseline = newest.asBaseline(r)
		return p
	}
	switch base := storedBackup(r, vault.BackupID(p.Baseline.Id)); {
	case base == nil: // it is in another cell
		p.Baseline.Counted += int64(Since(r, Now(r), newest.Made))
	case base.Gone != nil:
		p.Baseline = lastUnshrunk(r, source)
	default:
		p.Baseline = base.asBaseline(r)
	}
	return p
}

func (b *Backup) asBaseline(r rsm.Reader) *Baseline {
	return &Baseline{Id: b.Id, Created: b.Created, LogicalBytes: b.LogicalBytes, Counted: int64(Since(r, Now(r), b.Made))}
}

func lastUnshrunk(r rsm.Reader, source string) *Baseline {
	for _, id := range slices.Backward(slices.Collect(Listed(r, source, nil))) {
		if b := liveBackup(r, id); b.ShrunkFrom == nil {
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
