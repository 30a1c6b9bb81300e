package state

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// verify checks every block of every table file. A scan is not enough: it skips deleted
// keys, where rot would wait for a compaction to find it.
func (s *Store) verify(options sstable.ReaderOptions) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		name := fmt.Sprintf("%s.sst", table.BackingSSTNum)
		// Pebble found every file when it opened, so one that is gone has been compacted.
		if err := s.verifyFile(name, options); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("check %s: %w", name, err)
		}
	}
	return nil
}

func (s *Store) verifyFile(name string, options sstable.ReaderOptions) error {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Dir, name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
