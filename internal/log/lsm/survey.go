package lsm

import (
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
)

func (s *Store) firstSurvey() error {
	files, mark := s.config.FS, s.config.FS.PathJoin(s.config.Dir, suspectFile)
	_, err := files.Stat(mark)
	suspect := err == nil
	if !suspect && s.db.Metrics().Total().TablesSize > s.config.smallBytes {
		s.startSurvey(true)
		return nil
	}
	if err := s.survey(false); err != nil || !suspect {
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

func (s *Store) startSurvey(fromCopy bool) {
	if s.surveying.Swap(true) {
		return
	}
	s.users.Go(func() {
		defer s.surveying.Store(false)
		if err := s.survey(fromCopy); err != nil && s.life.Err() == nil {
			_ = s.report(err) // it has told the owner
		}
	})
}

// survey reads the files one by one, past Pebble's cache, until it has seen all that flushes and
// compactions have made meanwhile. A scan would skip deleted keys, where rot would wait for a compaction.
// With fromCopy, it leaves out the files that a kept filter covers.
func (s *Store) survey(fromCopy bool) error {
	fresh, covered, err := s.firstFilter(fromCopy)
	if err != nil {
		return err
	}
	results := map[string]error{}
	for {
		names, err := s.unreadOrInstall(fresh, covered, results)
		if err != nil || len(names) == 0 {
			return err
		}
		for _, name := range names {
			if s.life.Err() != nil {
				return s.whyEnded()
			}
			if err := s.readFile(name, fresh, covered != nil); err != nil {
				// One that is gone has been compacted, unless it is listed again.
				if results[name] = fmt.Errorf("check %s: %w", name, err); !errors.Is(err, fs.ErrNotExist) {
					return results[name]
				}
			} else {
				results[name] = nil
			}
		}
	}
}

// firstFilter returns the filter that a survey starts with, and the tables that it covers.
func (s *Store) firstFilter(fromCopy bool) (*filter, map[tableID]bool, error) {
	if fromCopy && s.config.KeepsFilter != nil {
		if kept, covered, err := s.readFilter(); err == nil {
			return kept, covered, nil
		}
	}
	levels, err := s.db.SSTables(pebble.WithProperties())
	if err != nil {
		return nil, nil, err
	}
	keys := 0
	for _, table := range slices.Concat(levels...) {
		keys += int(table.Properties.NumEntries - table.Properties.NumDeletions)
	}
	return newFilter(s.layout, keys), nil, nil
}

// unreadOrInstall returns the files that have no result yet. If there are none, it puts the filter to use.
func (s *Store) unreadOrInstall(fresh *filter, covered map[tableID]bool, results map[string]error) (names []string, _ error) {
	if !s.lockDisk() {
		return nil, s.whyEnded()
	}
	defer s.unlockDisk()
	levels, err := s.db.SSTables()
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Concat(levels...) {
		name := fmt.Sprintf("%s.sst", table.BackingSSTNum)
		if err, read := results[name]; err != nil {
			return nil, err
		} else if !read && !covered[idOf(table)] {
			names = append(names, name)
		}
	}
	if b := s.current.Load().base; len(names) == 0 {
		s.rebase(b.space, fresh, b.kept, func(*Version) {})
		s.shrinkCache()
		s.copied = covered
		s.tablesChanged.Ring()
	}
	return names, nil
}

// readFile checks every block of a file, and adds its keys to a filter. One that is a copy has many of them already.
func (s *Store) readFile(name string, keys *filter, isCopy bool) (err error) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Dir, name), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(s.life, readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	if err := reader.ValidateBlockChecksums(); err != nil {
		return err
	}
	it, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for pair := it.First(); pair != nil; pair = it.Next() {
		if key := pair.K.UserKey; pair.Kind() != pebble.InternalKeyKindDelete && string(key) != s.config.Format.PointKey {
			if !isCopy || !keys.hasBits(s.layout.seek(key[1:]).hash) {
				keys.add(key[1:])
			}
		}
	}
	return errors.Join(it.Error(), it.Close())
}

// Surveying reports whether the store is still being read in the background.
func (s *Store) Surveying() bool { return s.surveying.Load() }
