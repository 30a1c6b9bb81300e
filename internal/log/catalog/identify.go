package catalog

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A record from below level 4 does not name its job, so two jobs' dumps of one name share a series. Its manifest has
// what it lacks. A manifest never changes, so each site reads it and logs the result by itself, and both get the same.
// A record that comes back from an old disk or from the twin without its identity is simply read again.

// unidentifiedEvent says that a backup which awaits its identity has been filed.
var unidentifiedEvent = []byte{'i'}

// AddsUnidentified reports whether an event may mean that Unidentified has more to return.
func AddsUnidentified(event []byte) bool {
	return len(event) == 0 || bytes.Equal(event, unidentifiedEvent)
}

func (m *machine) announceUnidentified(b *Backup) {
	if b.awaitsIdentity() {
		m.at.Emit(unidentifiedEvent)
	}
}

func (b *Backup) awaitsIdentity() bool { return !b.Identified && !b.Independent }

// Unidentified returns those of a source's committed backups that await their identity, oldest first.
func Unidentified(r rsm.Reader, source string) (waiting []*Backup) {
	if isBucket(r, source) {
		return nil
	}
	for id := range Listed(r, source, nil) {
		if b := liveBackup(r, id); b.awaitsIdentity() {
			waiting = append(waiting, b)
		}
	}
	return waiting
}

// AwaitsIdentity reports whether a series' last backup is yet to be identified, and can be.
func AwaitsIdentity(r rsm.Reader, source string, series uint32) bool {
	last := LastIn(r, OfSeries(source, series))
	return last != nil && last.awaitsIdentity() && !last.Damaged && !KeyLost(r, last.ID())
}

// Line returns the line of a backup that has this identity and some filters.
func (x *Identity) Line(filters policy.Omissions) policy.Line {
	return policy.Line{Series: x.Series, SeriesRest: x.SeriesRest, Filters: filters}
}

// SetIdentity puts an identity in a record that has yet to be stored.
func (b *Backup) SetIdentity(x *Identity) {
	b.Series, b.Strand = x.GetSeries(), x.GetStrand()
	b.Job, b.SeriesRest, b.NamedDay, b.Identified = x.GetJob(), x.GetSeriesRest(), x.GetNamedDay(), x.GetIdentified()
	b.ReadFilters = x.GetReadFilters()
}

// ToIdentify returns the command that gives a stored backup its identity at this site.
func ToIdentify(id vault.BackupID, x *Identity) *Command {
	return &Command{Id: id[:], Op: &Command_Identify{Identify: x}}
}

// identify has the backup compared with no other. Its predecessor may have expired, and an older one would raise false alarms.
func (m *machine) identify(id vault.BackupID, x *Identity) error {
	if x.GetSeries() == 0 || !x.Identified {
		return malformed("identity")
	}
	b := liveBackup(m, id)
	if b == nil || !b.awaitsIdentity() {
		return nil
	}
	formerSeries := b.Series
	if formerSeries == 0 { // later backups were never compared with it, and must not come to be
		b.ReadSeries, b.ReadFilters, b.Identified = x.Series, x.ReadFilters, true
	} else {
		b.SetIdentity(x)
	}
	if b.Series != formerSeries {
		m.correctShrinkage(b)
	}
	m.putBackup(id, b)
	m.reindex(b, formerSeries)
	m.at.Emit(reorderEvent)
	return nil
}

// correctShrinkage is for a dump that was marked as shrunk from another job's. Its own job's earlier ones are identified already.
func (m *machine) correctShrinkage(b *Backup) {
	if b.ShrunkFrom == nil {
		return
	}
	if base := liveBackup(m, vault.BackupID(b.ShrunkFrom.Id)); !base.GetIdentified() || base.Series == b.Series {
		return
	}
	own := OfSeries(b.Source, b.Series)
	b.ShrunkFrom = nil
	if last := committedBefore(m, own, b); last != nil {
		if base := baselineAfter(m, last, own); b.hasShrunkFrom(base) {
			b.ShrunkFrom = base
		}
	}
}

// reindex moves a backup's row in the series index, if it has one.
func (m *machine) reindex(b *Backup, formerSeries uint32) {
	former := b.positionAfter(seriesKey(b.Source, formerSeries))
	if formerSeries != b.Series && m.Get(former) != nil {
		m.Delete(former)
		m.Set(b.positionAfter(seriesKey(b.Source, b.Series)), present)
		m.unindexLine(b, formerSeries)
		m.indexLine(b)
	}
}
