package index

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// A buffer is flushed at flushEntries, and takes no more past maxBuffered.
	flushEntries = 512 << 10
	maxBuffered  = 2 * flushEntries
)

// closedSuffix names an empty file that is there only while a store that has lost nothing is closed.
const closedSuffix = ".closed"

var errClosed = vault.Errorf(vault.Unavailable, "the index is closed")

// store is one node's entries: recent changes in memory, over a filter, over the
// disk. No request waits for a write, and an empty store opens no database.
type store struct {
	fs        vfs.FS
	dir       string
	logger    *slog.Logger
	wasClosed bool                  // the last run lost nothing
	damage    atomic.Pointer[error] // the disk cannot be trusted, and must be wiped

	// flushing is held to flush, scan or wipe. Changing disk, filter or frozen takes mu too.
	flushing  sync.Mutex
	deletions int64 // since the last full compaction

	mu     sync.RWMutex
	active *buffer
	frozen *buffer // being flushed, or left by a flush that failed
	counts summary
	atRest summary // as of frozen
	disk   *disk   // nil until something is stored
	filter *filter // nil until it has been built
	closed bool
	// contested holds the entries that have losers.
	contested map[vault.ChunkID]entry

	entries, duplicates atomic.Int64 // counts, for readers that must not wait
}

// openStore also returns the time until which the disk was whole.
func openStore(fs vfs.FS, dir string, logger *slog.Logger) (s *store, wholeUntil int64, err error) {
	s = &store{fs: fs, dir: dir, logger: logger, active: newBuffer(), contested: map[vault.ChunkID]entry{}}
	if _, err := fs.Stat(dir); err == nil {
		if s.disk, s.counts, err = openDisk(fs, dir, logger, s.damaged); errors.Is(err, errNewerFormat) {
			return nil, 0, fmt.Errorf("open %s: %w", dir, err)
		} else if err != nil {
			s.damaged(err)
		}
	}
	s.wasClosed = fs.Remove(dir+closedSuffix) == nil && folder.Sync(fs, fs.PathDir(dir)) == nil
	s.publishCounts()
	return s, s.counts.wholeUntil, nil
}

func (s *store) damaged(err error) { s.damage.CompareAndSwap(nil, &err) }

func (s *store) publishCounts() {
	s.entries.Store(s.counts.entries)
	s.duplicates.Store(s.counts.duplicates)
}

// get returns an entry. The caller holds mu.
func (s *store) get(id *vault.ChunkID) (entry, error) {
	if e, found := s.active.get(id); found {
		return e, nil
	}
	if e, found := s.frozen.get(id); found {
		return e, nil
	}
	if s.disk == nil || !s.filter.mayHold(id[:]) {
		return entry{}, nil
	}
	return s.read(id)
}

func (s *store) read(id *vault.ChunkID) (e entry, err error) {
	err = s.disk.get(append(append(make([]byte, 0, 1+idBytes), entryPrefix), id[:]...), func(raw []byte) (err error) {
		first := min(len(raw), vault.RefSize)
		if e.winner, err = vault.ParseRef(raw[:first]); err == nil {
			e.losers, err = vault.ParseRefs(raw[first:])
		}
		return err
	})
	if err != nil {
		s.damaged(err)
	}
	return e, err
}

// set replaces the entry old, which get has just returned. The caller holds mu.
func (s *store) set(id *vault.ChunkID, old, e entry) {
	if len(old.losers)+len(e.losers) > 0 {
		s.noteCopies(id, e)
	}
	if e.winner == old.winner && len(e.losers) == len(old.losers) {
		return
	}
	if old.winner.IsZero() {
		s.counts.entries++
	} else if e.winner.IsZero() {
		s.counts.entries--
	}
	s.counts.duplicates += int64(len(e.losers) - len(old.losers))
	s.active.set(id, old, e)
}

// view runs read, in which get may be called.
func (s *store) view(read func() error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return errClosed
	}
	return read()
}

// update runs write, in which get and set may be called, and returns how many changes wait for a flush.
func (s *store) update(write func() error) (buffered int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
		err = errClosed
	case len(s.active.winners) >= maxBuffered:
		err = vault.Errorf(vault.Busy, "the index's disk does not keep up")
	default:
		err = write()
		s.publishCounts()
	}
	return len(s.active.winners), err
}

// flush puts every change made so far on disk, and with them wholeUntil.
func (s *store) flush(wholeUntil int64) error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.closed {
		return errClosed
	}
	if err := s.writeFrozen(); err != nil {
		return err
	}
	s.mu.Lock()
	if len(s.active.winners) > 0 {
		s.frozen, s.active, s.atRest = s.active, newBuffer(), s.counts
		s.atRest.wholeUntil = wholeUntil
	}
	s.mu.Unlock()
	if err := s.writeFrozen(); err != nil {
		return err
	}
	return s.refilter()
}

func (s *store) writeFrozen() error {
	if s.frozen == nil {
		return nil
	}
	if s.disk == nil {
		opened, _, err := openDisk(s.fs, s.dir, s.logger, s.damaged)
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.disk, s.filter = opened, newFilter(s.atRest.entries)
		s.mu.Unlock()
	}
	if err := s.disk.ingest(s.frozen, s.atRest); err != nil {
		return err
	}
	for id, winner := range s.frozen.winners {
		if winner.IsZero() {
			s.deletions++
		} else if s.filter != nil {
			s.filter.add(id[:])
		}
	}
	s.mu.Lock()
	s.frozen = nil
	s.mu.Unlock()
	if s.deletions > s.atRest.entries { // the disk is mostly dead entries
		s.deletions = 0
		return s.disk.compact()
	}
	return nil
}

// refilter builds the filter anew if it is missing or too small.
func (s *store) refilter() error {
	if s.disk == nil || !s.filter.outgrown() {
		return nil
	}
	fresh := newFilter(s.entries.Load())
	if err := s.scanLocked([]span{everything}, func(id, _ []byte) bool { fresh.add(id); return true }); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filter = fresh
	return nil
}

// scan visits what has been flushed. visit may call update.
func (s *store) scan(spans []span, visit func(id, refs []byte) bool) error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	return s.scanLocked(spans, visit)
}

func (s *store) scanLocked(spans []span, visit func(id, refs []byte) bool) error {
	if s.closed {
		return errClosed
	} else if s.disk == nil {
		return nil
	}
	err := s.disk.scan(spans, visit)
	if err != nil {
		s.damaged(err)
	}
	return err
}

// wipe starts again from nothing.
func (s *store) wipe() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	old := s.disk
	s.active, s.frozen, s.disk, s.filter, s.counts = newBuffer(), nil, nil, nil, summary{}
	clear(s.contested)
	s.publishCounts()
	s.mu.Unlock()
	if old != nil {
		_ = old.db.Close() // it is damaged already
	}
	if err := s.fs.RemoveAll(s.dir); err != nil {
		return err
	}
	s.damage.Store(nil)
	return nil
}

// close leaves word for the next run if nothing has been lost.
func (s *store) close(lostNothing bool) (err error) {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	if s.closed = true; s.disk != nil {
		err = s.disk.db.Close()
	}
	if s.disk = nil; err != nil || !lostNothing || len(s.active.winners) > 0 || s.damage.Load() != nil {
		return err
	}
	word, err := s.fs.Create(s.dir+closedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return word.Close()
}
