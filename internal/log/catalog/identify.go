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

func (b *Backup) awaitsIdentity() bool { return !b.Identified && b.Series != 0 && !b.Independent }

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

// Line returns the line of a backup that has this identity and some filters.
func (x *Identity) Line(filters policy.Omissions) policy.Line {
	return policy.Line{Series: x.Series, SeriesRest: x.SeriesRest, Filters: filters}
}

// SetIdentity puts an identity in a record that has yet to be stored.
func (b *Backup) SetIdentity(x *Identity) {
	b.Series, b.Strand = x.GetSeries(), x.GetStrand()
	b.Job, b.SeriesRest, b.NamedDay, b.Identified = x.GetJob(), x.GetSeriesRest(), x.GetNamedDay(), x.GetIdentified()
}

// ToIdentify returns the command that gives a stored backup its identity at this site.
func ToIdentify(id vault.BackupID, x *Identity) *Command {
	return &Command{Id: id[:], Op: &Command_Identify{Identify: x}}
}

// identify leaves the backup's marks as they are. Its predecessor may have expired, and a comparison
// with an older one would raise false alarms.
func (m *machine) identify(id vault.BackupID, x *Identity) error {
	if x.GetSeries() == 0 || !x.Identified {
		return malformed("identity")
	}
	b := liveBackup(m, id)
	if b == nil || !b.awaitsIdentity() {
		return nil
	}
	formerSeries := b.Series
	b.SetIdentity(x)
	m.putBackup(id, b)
	m.reindex(b, formerSeries)
	m.at.Emit(reorderEvent)
	return nil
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
