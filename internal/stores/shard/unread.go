package shard

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// A read that fails says nothing of the bytes, since a disk's errors may pass. So the store neither denies nor
// destroys what it could not read, until its file has gone on failing for failurePatience. Then it is rot.
// The time starts again once the sector that last failed has been read.
// A file that fails to open is one that fails every read.

const (
	failurePatience = time.Hour
	// probeEvery is how often the sectors that last failed are tried.
	probeEvery = failurePatience / 12
	// sectorBytes is the most that one bad sector takes with it.
	sectorBytes = 4 << 10
)

var errUnread = vault.Errorf(vault.Unavailable, "the disk has failed a read of shards, and may yet recover")

// exhausted reports whether an error tells of the process, and of no file.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// mayRot is false of the errors that leave a file's bytes sound, however long they last.
func mayRot(err error) bool {
	return !exhausted(err) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS)
}

// unopened stands for a file that failed to open.
type unopened struct{ err error }

func (f unopened) ReadAt([]byte, int64) (int, error) { return 0, f.err }

// salvage reads past the sectors that fail, and gives zeros for them.
type salvage struct {
	file   io.ReaderAt
	failed error
	gave   bool // any bytes
	// bad is where the file last failed, in this read or an earlier one. recovered says that it has been read since.
	bad       int64
	recovered bool
}

// salvageOf begins a read of a segment.
func (s *Store) salvageOf(number uint64, file io.ReaderAt) *salvage {
	return &salvage{file: file, bad: s.failureOf(number).bad}
}

func (f *salvage) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(into, offset)
	f.recovered = f.recovered || offset <= f.bad && f.bad < offset+int64(n)
	if f.gave = f.gave || n > 0; err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	for n < len(into) {
		at := offset + int64(n)
		sector := into[n:min(n+sectorBytes-int(at%sectorBytes), len(into))]
		if got, err := f.file.ReadAt(sector, at); errors.Is(err, io.EOF) {
			return n + got, err
		} else if err != nil {
			clear(sector)
			f.failed, f.bad, f.recovered = err, at, false
		} else {
			f.gave = true
		}
		n += len(sector)
	}
	return n, nil
}

// failure is a run of failed reads of one segment.
type failure struct {
	first, last time.Time
	// unlisted says that loading met one, so that the file may hold shards which the table lacks.
	unlisted bool
	// total says that the last one gave no bytes at all, so that none of the file's shards is trusted.
	total bool
	// bad is where the last one was, and over says that the run has ended with a good read there.
	bad  int64
	over bool
	// earlier is a sector that failed before bad did, and has at every probe since. Its time goes on whatever that one does.
	earlier badPlace
}

// badPlace is where a file has failed, and when that run began. The zero one is none.
type badPlace struct {
	at    int64
	first time.Time
}

func sameSector(a, b int64) bool { return a/sectorBytes == b/sectorBytes }

func (f failure) mayPass() bool { return f.over || f.last.Sub(f.first) < failurePatience }

// noteRecovery ends a segment's run of failures, if a read has shown that it is over.
func (s *Store) noteRecovery(number uint64, read *salvage) {
	if !read.recovered || read.failed != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f, known := s.failures[number]; known && sameSector(read.bad, f.bad) { // another may have failed since the read began
		f.over, f.total = true, false
		s.failures[number] = f
	}
}

// noteFailure reports whether the segment's failures may still pass.
func (s *Store) noteFailure(number uint64, read *salvage) bool {
	s.warnings.Do(func() { s.Logger.Warn("reading shards failed", "file", s.path(number), "error", read.failed) })
	s.mu.Lock()
	defer s.mu.Unlock()
	f, now := s.failures[number], time.Now()
	switch {
	case now.Sub(f.last) > failurePatience || !mayRot(read.failed):
		f.first, f.earlier = now, badPlace{}
	case !f.earlier.first.IsZero() && sameSector(read.bad, f.earlier.at):
		f.first, f.earlier = f.earlier.first, badPlace{}
	case f.over:
		f.first = now
	case f.earlier.first.IsZero() && !sameSector(read.bad, f.bad):
		f.earlier = badPlace{f.bad, f.first}
	}
	f.last, f.total = now, !read.gave && !exhausted(read.failed)
	f.bad, f.over = read.bad, false
	s.failures[number], s.lastFailure = f, now
	if !s.probing {
		s.probing = true
		go s.probe()
	}
	return f.mayPass()
}

// probe reads the sectors that last failed, since nothing else does once their shards have been rebuilt.
func (s *Store) probe() {
	for more := true; more && pace.Sleep(s.life, probeEvery); {
		s.mu.Lock()
		runs := maps.Clone(s.failures)
		maps.DeleteFunc(runs, func(_ uint64, f failure) bool {
			return f.over && f.earlier.first.IsZero() || time.Since(f.last) > failurePatience
		})
		more = len(runs) > 0
		s.probing = more
		s.mu.Unlock()
		for number, f := range runs {
			if file, err := s.FS.Open(s.path(number)); err == nil {
				s.noteRecovery(number, probeAt(file, s.failureOf(number).bad))
				if !f.earlier.first.IsZero() && probeAt(file, f.earlier.at).failed == nil {
					s.forgetEarlier(number)
				}
				closeQuietly(file)
			}
		}
	}
}

func probeAt(file io.ReaderAt, at int64) *salvage {
	read := &salvage{file: file, bad: at}
	_, _ = read.ReadAt(make([]byte, sectorBytes-at%sectorBytes), at) // read has noted any failure
	return read
}

func (s *Store) forgetEarlier(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f, known := s.failures[number]; known {
		f.earlier = badPlace{}
		s.failures[number] = f
	}
}

// failureOf returns the zero failure for a segment that has had none.
func (s *Store) failureOf(number uint64) failure {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failures[number]
}

// readBack fails if what was just written cannot be read. It tries only while reads have lately failed: a
// repair must not pass for done on a disk, or in a file, that takes writes and gives nothing back.
func (s *Store) readBack(number uint64, from, to int64) error {
	s.mu.Lock()
	last := s.lastFailure
	s.mu.Unlock()
	if time.Since(last) > failurePatience {
		return nil
	}
	file, err := s.FS.Open(s.path(number))
	if err == nil {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, from, to-from))
		closeQuietly(file)
	}
	if err != nil {
		s.noteFailure(number, &salvage{failed: err, gave: true, bad: from})
	}
	return err
}

// noteLoaded records whether all of a segment's file could be read.
func (s *Store) noteLoaded(number uint64, read *salvage) {
	failed := read.failed != nil
	if failed {
		s.noteFailure(number, read)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.failures[number]; failed {
		f.unlisted = true
		s.failures[number] = f
	} else {
		delete(s.failures, number)
	}
}

// unlisted returns the segments that may hold shards which the table lacks.
func (s *Store) unlisted() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.failures)), func(number uint64) bool {
		return !s.failures[number].unlisted || !s.failures[number].mayPass()
	})
}

// retryUnlisted loads those segments soon after their errors have passed, since a restore may be waiting for them.
func (s *Store) retryUnlisted() {
	for began := time.Now(); len(s.unlisted()) > 0 && pace.Sleep(s.life, max(time.Since(began)/2, time.Second)); {
		s.rewriting.Lock()
		_ = s.loadUnlisted() // a compaction reports an error that lasts
		s.rewriting.Unlock()
	}
}

// loadUnlisted tries those segments again. The caller holds rewriting.
func (s *Store) loadUnlisted() error {
	for _, number := range s.unlisted() {
		if s.life.Err() != nil {
			return errStopping
		}
		if err := s.loadSegment(number); err != nil {
			return err
		}
	}
	return nil
}
