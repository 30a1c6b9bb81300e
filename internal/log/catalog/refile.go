package catalog

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// Refsets from before level 4, and those that a site has copied from its twin, are filed whole. Refiling makes links of
// them, and moves the unlocked ones to the generations of their dates. Each site does so for itself, a source at a time.
// It changes no backup's refs, and is never needed for a right answer.

const (
	refileTable table = '%'

	// refiledBytes bounds a difference, which travels in one command. A refset whose difference is larger stays whole.
	refiledBytes = rsm.MaxCommandBytes * 7 / 8
	// refiledAtOnce bounds the backups that one step passes, and refiledLines the series that a Refiler tells apart.
	refiledAtOnce = 256
	refiledLines  = 1024
)

// queuedAll is how far the sources that the cell had before level 4 have been queued.
var queuedAll = tally.Progress(append(refileTable.key(), 'a'))

func refileQueue() key { return append(refileTable.key(), 'q') }

// ToQueueSources returns the command that queues the next sources for refiling, or nil once all have been. It needs level 4.
func ToQueueSources(r rsm.Reader) *Command {
	if queuedAll.Done(r) {
		return nil
	}
	return &Command{Op: &Command_QueueSources{QueueSources: true}}
}

func (m *machine) queueSources() {
	queuedAll.Step(m, headTable.key(), func(name, _ []byte) { m.Set(append(refileQueue(), name...), number(m.at.Index)) })
}

// queueAgain follows a backup's adoption. It writes nothing until a command of level 4 has passed the source.
func (m *machine) queueAgain(source string) {
	if queuedAll.Covers(m, key(nil).name(source)) {
		m.Set(refileQueue().name(source), number(m.at.Index))
	}
}

// dequeue leaves a source that has been queued again meanwhile.
func (m *machine) dequeue(c *Queued) {
	if k := refileQueue().name(c.GetSource()); numberIn(m.Get(k)) == c.GetIndex() {
		m.Delete(k)
	}
}

// refileRoot takes only a whole refset that nothing builds on, so no chain becomes a circle or longer than its depths say.
// The backup keeps its index, by which other code tells its age.
func (m *machine) refileRoot(id vault.BackupID, c *Refile) {
	b := liveBackup(m, id)
	if b == nil || !b.standsAlone(m) {
		return
	}
	place := b.rootPlace(m)
	whole := place.read(m, b.RootParts)
	refs := whole
	if d := c.GetDifference(); d != nil && !slices.Equal(d.Base, b.Id) {
		taken, err := m.takeDifference(d)
		if l := linkOf(taken); err == nil && l != nil && l.difference().Checksum() == refset.Checksum(whole) && l.difference().Parts() == len(whole) {
			refs = taken
		}
	}
	from := b.Generation
	b.FiledByDate = true
	if l := linkOf(refs); l == nil || !l.fits(b.generation()) {
		if refs = whole; b.generation() == from {
			return
		}
	}
	m.deleteRoot(place, whole)
	m.fileRootAt(b, b.RootIndex, refs)
	if b.Generation != from {
		m.noteLoss(from)
		m.noteLoss(b.Generation) // its marks may have passed this index
		m.putBackup(id, b)
	}
}

// standsAlone reports whether the refset is filed whole, and is no link's base.
func (b *Backup) standsAlone(r rsm.Reader) bool {
	place := b.rootPlace(r)
	for range rsm.ScanPrefix(r, linkKey(r, place, nil)) {
		return false
	}
	return linkLength(r.Get(place.key(r, 0))) == 0
}

// Refiler works out the commands for one source, from its oldest backup on.
type Refiler struct {
	queued *Queued
	eager  bool
	// after is the position of the last backup that it has passed.
	after []byte
	// lastOf has the last backup of each series, and last that of any.
	lastOf map[uint32]vault.BackupID
	last   Base
}

// NextRefiler returns one for the first queued source after a name, or nil. eager is as in Base.
func NextRefiler(r rsm.Reader, after string, eager bool) *Refiler {
	prefix := refileQueue()
	for k, index := range r.Scan(append(refileQueue().name(after), 0), rsm.PrefixEnd(prefix)) {
		queued := &Queued{Source: string(k[len(prefix) : len(k)-1]), Index: numberIn(index)}
		return &Refiler{queued: queued, eager: eager, lastOf: map[uint32]vault.BackupID{}}
	}
	return nil
}

// Source returns its name.
func (w *Refiler) Source() string { return w.queued.Source }

// Step returns the next commands, which should be logged before the next step. They end with any that has a difference,
// since the depth of the next depends on what becomes of that.
func (w *Refiler) Step(r rsm.Reader) (commands []*Command, done bool) {
	passed := 0
	for position := range positions(r, w.queued.Source, w.after) {
		w.after = slices.Clone(position)
		if b := liveBackup(r, idAtEnd(position)); b != nil {
			if refile := w.pass(r, b); refile != nil {
				commands = append(commands, &Command{Id: b.Id, Op: &Command_Refile{Refile: refile}})
				if refile.Difference != nil {
					return commands, false
				}
			}
		}
		if passed++; passed == refiledAtOnce {
			return commands, false
		}
	}
	return append(commands, &Command{Op: &Command_Dequeue{Dequeue: w.queued}}), true
}

// pass returns nil for a backup that is to stay as it is.
func (w *Refiler) pass(r rsm.Reader, b *Backup) *Refile {
	series := cmp.Or(b.Series, b.ReadSeries)
	baseID, known := w.lastOf[series]
	if !known {
		baseID = w.last.ID
	}
	if len(w.lastOf) == refiledLines {
		clear(w.lastOf)
	}
	last := w.last
	w.lastOf[series], w.last = b.ID(), Base{ID: b.ID()}
	if !b.standsAlone(r) {
		return nil
	}
	w.last.Parts = b.EncodedRefs(r)
	b.FiledByDate = true
	refile := new(Refile)
	if below := liveBackup(r, baseID); below != nil && (w.eager || sizeOf(w.last.Parts) >= leastDiffered) {
		if below.FiledByDate = true; below.generation() == b.generation() {
			refile.Difference = w.baseIn(r, below, last).Differ(w.last.Parts).GetDifference()
		}
	}
	if len(refile.Difference.GetEncoded()) > refiledBytes {
		refile.Difference = nil
	}
	if refile.Difference == nil && b.generation() == b.Generation {
		return nil
	}
	return refile
}

// baseIn is AsBase, which need not follow the links of a refset that has just been read.
func (w *Refiler) baseIn(r rsm.Reader, b *Backup, read Base) Base {
	if read.ID == b.ID() && read.Parts != nil {
		read.depth = linkOf(b.rootPlace(r).read(r, b.RootParts)).depth()
	} else {
		read = b.AsBase(r)
	}
	read.Eager = w.eager
	return read
}
