package lsm

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
)

// A survey reads the whole store, to fill the filter and to find rot. Nothing has to wait
// for it: without a filter lookups read the disk, and every read checks its own blocks.

const (
	// A store of up to smallBytes is surveyed before it opens, which spares a node with rot a second start.
	smallBytes = 32 << 20
	// suspectFile is there from an error until a start has found the whole store sound.
	suspectFile = "SUSPECT"
	// surveyKeys are read at a time, since an iterator keeps compacted files on the disk.
	surveyKeys = 1 << 14
)

func (s *Store) firstSurvey() error {
	files, mark := s.config.FS, s.config.FS.PathJoin(s.config.Dir, suspectFile)
	_, err := files.Stat(mark)
	suspect := err == nil
	if !suspect && s.db.Metrics().Total().TablesSize > s.config.smallBytes {
		s.startSurvey()
		return nil
	}
	if err := s.survey(); err != nil || !suspect {
		return err
	}
	return files.Remove(mark)
}

// suspect makes the next Open survey the store first, and so refuse it if it is damaged.
// If the file cannot be made, the next run meets the error again and tries once more.
func (s *Store) suspect() {
	if file, err := s.config.FS.Create(s.config.FS.PathJoin(s.config.Dir, suspectFile), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Close(), folder.Sync(s.config.FS, s.config.Dir)
	}
}

func (s *Store) startSurvey() {
	if s.surveying.Swap(true) {
		return
	}
	s.users.Go(func() {
		defer s.surveying.Store(false)
		if err := s.survey(); err != nil && s.life.Err() == nil {
			_ = s.report(err) // it has told the owner
		}
	})
}

func (s *Store) survey() error {
	if err := s.refilter(); err != nil {
		return err
	}
	return s.verify()
}

// refilter replaces the filter. A key that the scan misses came with a flush, which adds it too.
func (s *Store) refilter() error {
	levels, err := s.db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	keys := 0
	for _, table := range slices.Concat(levels...) {
		keys += int(table.Properties.NumEntries - table.Properties.NumDeletions)
	}
	fresh := newFilter(s.layout, keys)
	if !s.lockDisk() {
		return s.whyEnded()
	}
	space := s.current.Load().base.space
	s.nextFilter = fresh
	s.unlockDisk()

	var found [][]byte
	var all []byte // their bytes
	for from := []byte{}; from != nil; {
		found, all = found[:0], all[:0]
		if err := scanDisk(s.db, space, from, nil, func(key, _ []byte) bool {
			all = append(all, key...)
			found = append(found, all[len(all)-len(key):])
			return len(found) < surveyKeys
		}); err != nil {
			return err
		}
		if from = nil; len(found) == surveyKeys {
			from = slices.Concat(found[surveyKeys-1], []byte{0})
		}
		if !s.lockDisk() {
			return s.whyEnded()
		}
		for _, key := range found {
			fresh.add(key)
		}
		s.unlockDisk()
	}

	if !s.lockDisk() {
		return s.whyEnded()
	}
	defer s.unlockDisk()
	if s.nextFilter == fresh { // or else a Stage has replaced the state
		s.nextFilter = nil
		s.rebase(space, fresh, s.current.Load().base.kept, func(*Version) {})
	}
	return nil
}

// verify checks every block of every table file. A scan is not enough: it skips deleted
// keys, where rot would wait for a compaction to find it.
func (s *Store) verify() error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if s.life.Err() != nil {
			return s.whyEnded()
		}
		name := fmt.Sprintf("%s.sst", table.BackingSSTNum)
		// Pebble found every file when it opened, so one that is gone has been compacted.
		if err := s.verifyFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("check %s: %w", name, err)
		}
	}
	return nil
}

func (s *Store) verifyFile(name string) error {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Dir, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// Surveying reports whether the store is still being read in the background.
func (s *Store) Surveying() bool { return s.surveying.Load() }
