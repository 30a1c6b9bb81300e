package index

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

const (
	// Changes are flushed at flushEntries, and no more are taken past maxBuffered.
	flushEntries = 512 << 10
	maxBuffered  = 2 * flushEntries
	// An idle node that crashes checks up to recheckedChanges again.
	recheckedChanges = 1 << 10
)

const (
	// closedSuffix names an empty file that is there only while a store that has lost nothing is closed.
	closedSuffix  = ".closed"
	journalSuffix = ".journal"
)

var errClosed = vault.Errorf(vault.Unavailable, "the index is closed")

// store is one node's entries and their counts. No request waits for a write.
type store struct {
	config    lsm.Config
	wasClosed bool                      // the last run lost nothing
	dirty     pace.Bell                 // there are changes to flush, or damage
	damage    atomic.Pointer[error]     // the disk cannot be trusted, and must be wiped
	db        atomic.Pointer[lsm.Store] // nil while it is damaged or closed; changed under both locks

	flushing pace.Lock // held to flush, wipe or close
	closed   bool

	journal journal
	keeping atomic.Bool // the format level allows a journal, and the summary's cache
	summing pace.Lock

	mu           sync.Mutex // the writer's
	counts       *summary
	noted        bool  // the summary needs a flush even if no entry has changed
	now          int64 // when the update under way began
	savedChecked uint64
	deletions    int64 // since the last full compaction
	value        []byte
	// contested holds the entries that have losers, or as many as it may.
	contested map[vault.ChunkID]entry

	entries, duplicates atomic.Int64 // counts, for readers that must not wait
}

// openStore also returns the time until which the disk was whole. stop gets an error after which the process must end.
func openStore(fs vfs.FS, dir string, logger *slog.Logger, stop func(error)) (s *store, wholeUntil int64, err error) {
	s = &store{dirty: pace.NewBell(), counts: parseSummary(nil), contested: map[vault.ChunkID]entry{}}
	s.journal.fs, s.journal.dir, s.journal.clock = fs, dir+journalSuffix, &clock.Wall{}
	s.journal.kept.horizon = never
	s.config = lsm.Config{FS: fs, Dir: dir, Logger: logger, Format: &format, Hashes: true, KeepsFilter: s.keeps, OnFailure: stop, OnError: func(err error) {
		if vault.KindOf(err) == vault.Damaged {
			s.damaged(err)
		} else {
			logger.Warn("the index's disk has failed a request", "error", err)
		}
	}}
	if err := s.open(); errors.Is(err, errNewerFormat) {
		return nil, 0, fmt.Errorf("open the index: %w", err)
	} else if err != nil {
		s.damaged(err)
	}
	s.wasClosed = fs.Remove(dir+closedSuffix) == nil && folder.Sync(fs, fs.PathDir(dir)) == nil
	return s, s.counts.wholeUntil, nil
}

func (s *store) open() error {
	db, err := lsm.Open(s.config)
	if err != nil {
		return err
	}
	counts := parseSummary(db.Point().Note)
	if end := s.journal.extent().end; end > counts.journal.end { // the numbers go on after a wipe
		counts.journal.first, counts.journal.end, counts.checked = end, end, end
	}
	s.warnOfJournal(s.journal.load(counts.journal))
	if s.keeps() {
		s.journal.begin(0)
	}
	s.use(db, counts)
	return nil
}

// keep starts the journal and the other formats of level 4.
func (s *store) keep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keeping.Swap(true) || s.journal.extent().horizon != never {
		return
	}
	if s.counts.entries == 0 {
		s.journal.begin(0)
		return
	}
	s.journal.begin(s.journal.clock.Now().UnixMilli())
	if s.counts.duplicates > 0 { // they have yet to be listed on the disk
		clear(s.contested)
		s.counts.owed = round
	}
	s.noted = true
	s.dirty.Ring()
}

func (s *store) keeps() bool { return s.keeping.Load() }

func (s *store) warnOfJournal(err error) {
	if err != nil {
		s.config.Logger.Warn("the index's journal has failed, and starts again", "error", err)
	}
}

func (s *store) writeJournal() { s.warnOfJournal(s.journal.writeOut()) }

func (s *store) marks() marks {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counts.marks
}

// mark changes the marks. They are worth no flush of their own, and wait for the next, or for the patrol's turn.
func (s *store) mark(change func(*marks)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.counts.marks)
	s.noted = true
}

// markChecked asks for a flush only if that spares a start many changes.
func (s *store) markChecked(number uint64) {
	s.mark(func(m *marks) {
		if m.checked = max(m.checked, number); m.checked >= s.savedChecked+recheckedChanges {
			s.dirty.Ring()
		}
	})
}

func (s *store) unflushed() int {
	if db := s.db.Load(); db != nil {
		return db.Unflushed()
	}
	return 0
}

// use returns the database that was in use.
func (s *store) use(db *lsm.Store, counts *summary) *lsm.Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts, s.deletions, s.savedChecked = counts, 0, counts.checked
	clear(s.contested)
	s.publishCounts()
	return s.db.Swap(db)
}

func (s *store) damaged(err error) {
	s.damage.CompareAndSwap(nil, &err)
	s.dirty.Ring()
}

func (s *store) publishCounts() {
	s.entries.Store(s.counts.entries)
	s.duplicates.Store(s.counts.duplicates)
}

// txn is the store as one view or update sees it.
type txn struct {
	store   *store
	version *lsm.Version
	writer  *lsm.Writer // nil in a view
	cursor  *lsm.Cursor // set for reads that ascend
	// unlogged keeps the changes out of the journal, and nameless only their names.
	unlogged, nameless bool
}

func (t txn) get(id *vault.ChunkID) (e entry, err error) {
	var raw []byte
	if t.cursor != nil {
		raw, err = t.cursor.Find(id[:])
	} else {
		raw, err = t.version.Find(id[:])
	}
	if raw != nil {
		e, err = parseEntry(raw)
	}
	if err != nil && !errors.Is(err, vault.Unavailable) {
		t.store.damaged(err)
	}
	return e, err
}

// set replaces the entry old, which get has just returned.
func (t txn) set(id *vault.ChunkID, old, e entry) {
	s := t.store
	if len(old.losers)+len(e.losers) > 0 {
		t.noteCopies(id, e)
	}
	if e.winner == old.winner && len(e.losers) == len(old.losers) {
		return
	}
	t.notePair(id, old, e)
	s.counts.duplicates += int64(len(e.losers) - len(old.losers))
	if e.winner.IsZero() {
		s.counts.entries--
		s.deletions++
		t.delete(id[:])
		return
	}
	if old.winner.IsZero() {
		s.counts.entries++
	}
	s.value = e.append(s.value[:0])
	t.writer.Set(id[:], s.value)
}

func (t txn) delete(key []byte) {
	if t.cursor != nil && t.cursor.Dense {
		t.writer.DeleteStored(key)
	} else {
		t.writer.Delete(key)
	}
}

// notePair brings the digest and the journal up to date. An entry gains or loses one ref at a time.
func (t txn) notePair(id *vault.ChunkID, old, e entry) {
	if old.count() == e.count() {
		return
	}
	s, dropped := t.store, e.count() < old.count()
	var ref [vault.RefSize]byte
	old.toggle(&ref)
	e.toggle(&ref)
	term := termOf(id[:], ref[:])
	if dropped {
		term = -term
	}
	s.counts.digests[partitionOf(id[:])] += term
	if t.nameless {
		id = &vault.ChunkID{}
	}
	if !t.unlogged {
		s.journal.add(id, ref[:], dropped, s.now)
	}
}

func (s *store) view(read func(txn) error) error {
	db := s.db.Load()
	if db == nil {
		return errClosed
	}
	version := db.Acquire()
	defer version.Release()
	return read(txn{store: s, version: version})
}

// update keeps what write has set even if it fails, and returns how many changes wait for a flush.
func (s *store) update(write func(txn) error) (buffered int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	db := s.db.Load()
	if db == nil {
		return 0, errClosed
	} else if db.Unflushed() >= maxBuffered {
		return maxBuffered, vault.Errorf(vault.Busy, "the index's disk does not keep up")
	}
	s.now = s.journal.clock.Now().UnixMilli()
	w := db.Begin()
	err = write(txn{store: s, version: &w.Version, writer: w})
	w.Publish()
	s.publishCounts()
	s.dirty.Ring()
	return db.Unflushed(), err
}

// flush puts every change made so far on disk, and with them wholeUntil.
func (s *store) flush(wholeUntil int64) error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	db := s.db.Load()
	if db == nil {
		return errClosed
	}
	mostlyDead := false
	err := db.SaveWith(func(freeze func()) {
		s.mu.Lock()
		if db.Unflushed() > 0 || s.noted && s.keeps() {
			s.counts.wholeUntil, s.counts.journal, s.noted = wholeUntil, s.journal.extent(), false
			s.savedChecked = s.counts.checked
			w := db.Begin()
			w.Note = s.counts.encode(s.keeps())
			w.Publish()
			freeze()
		}
		if mostlyDead = s.deletions > s.counts.entries; mostlyDead {
			s.deletions = 0
		}
		s.mu.Unlock()
		s.writeJournal() // before the summary that vouches for it
	})
	if err != nil || !mostlyDead {
		return err
	}
	return db.Compact()
}

// span is the IDs from one up to another. A nil to is no end.
type span struct{ from, to []byte }

var everything = span{from: partition(0).first()}

// seekAfter is about how many steps of an iterator cost as much as a new one.
const seekAfter = 32

func (s *store) scan(spans []span, visit func(id, refs []byte) bool) error {
	return s.view(func(t txn) error { return t.scan(spans, visit) })
}

// scan visits the entries of ascending spans in order, until visit returns false.
// It seeks only past many entries that lie between two spans, so thousands of empty ones cost nothing.
func (t txn) scan(spans []span, visit func(id, refs []byte) bool) error {
	for len(spans) > 0 {
		between, bad, end := 0, false, spans[len(spans)-1].to
		if end == nil {
			end = []byte(listPrefix)
		}
		err := t.version.Each(spans[0].from, end, func(id, refs []byte) bool {
			for len(spans) > 1 && spans[0].to != nil && bytes.Compare(id, spans[0].to) >= 0 {
				spans, between = spans[1:], 0
			}
			if bytes.Compare(id, spans[0].from) < 0 {
				between++
				return between < seekAfter
			}
			refs, _ = splitEntry(refs)
			bad = len(id) != idBytes || len(refs) == 0 || len(refs)%vault.RefSize != 0
			return !bad && visit(id, refs)
		})
		if bad {
			err = errBadEntry
		}
		if err != nil && !errors.Is(err, vault.Unavailable) {
			t.store.damaged(err)
		}
		if err != nil || between < seekAfter {
			return err
		}
	}
	return nil
}

// wipe starts again from nothing.
func (s *store) wipe() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.closed {
		return errClosed
	}
	if old := s.use(nil, parseSummary(nil)); old != nil {
		_ = old.Close() // it is damaged already
	}
	if err := s.config.FS.RemoveAll(s.config.Dir); err != nil {
		return err
	}
	if err := s.open(); err != nil {
		return err
	}
	s.damage.Store(nil)
	return nil
}

// close leaves word for the next run if nothing has been lost.
func (s *store) close(lostNothing bool) error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.closed = true
	db := s.use(nil, parseSummary(nil))
	s.journal.close()
	if db == nil {
		return nil
	}
	if err := db.Close(); err != nil || !lostNothing || db.Unflushed() > 0 || s.damage.Load() != nil {
		return err
	}
	word, err := s.config.FS.Create(s.config.Dir+closedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return word.Close()
}
