package shard

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A read that fails says nothing of the bytes, since a disk's errors may pass. So the store neither denies nor
// destroys what it could not read, until its file has gone on failing for failurePatience. Then it is rot.

const (
	failurePatience = time.Hour
	// sectorBytes is the most that one bad sector takes with it.
	sectorBytes = 4 << 10
)

var errUnread = vault.Errorf(vault.Unavailable, "the disk has failed a read of shards, and may yet recover")

// salvage reads past the sectors that fail, and gives zeros for them.
type salvage struct {
	file   io.ReaderAt
	failed bool
}

func (f *salvage) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.file.ReadAt(into, offset)
	if err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	for n < len(into) {
		at := offset + int64(n)
		sector := into[n:min(n+sectorBytes-int(at%sectorBytes), len(into))]
		if got, err := f.file.ReadAt(sector, at); errors.Is(err, io.EOF) {
			return n + got, err
		} else if err != nil {
			clear(sector)
			f.failed = true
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
}

func (f failure) mayPass() bool { return f.last.Sub(f.first) < failurePatience }

// noteFailure reports whether the segment's failures may still pass.
func (s *Store) noteFailure(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, now := s.failures[number], time.Now()
	if now.Sub(f.last) > failurePatience {
		f.first = now
	}
	f.last = now
	s.failures[number] = f
	return f.mayPass()
}

// noteLoaded records whether all of a segment's file could be read.
func (s *Store) noteLoaded(number uint64, failed bool) {
	if failed {
		s.noteFailure(number)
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

// loadUnlisted tries those segments again. The caller holds rewriting.
func (s *Store) loadUnlisted() error {
	for _, number := range s.unlisted() {
		if _, err := s.loadSegment(number); err != nil {
			return err
		}
	}
	return nil
}
